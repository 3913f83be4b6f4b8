# `accept-loss` passed over a node that was started while it waited

**Found by** a reader of an earlier fix.

**How it showed.** Found by reading [the fix before it](accepted-loss-bypassed-a-holder.md). A loss was accepted, and waited for a slow node. A removed newcomer
with the last copy of a decision was then started, and the command run again. A rival won that slot. It also won where the old holder had the last
copy, every node was up, and the removed newcomer between it and the present holder had been put back to an older disk.

**Cause.** The nodes to copy were chosen once. A repeated word was ignored while the first was copying, and came too late if the replica had
the first already. And the old holder was chosen only if the word did without a node of its seat.

**Fix.** The replica has the word at once, and the node holds it back for as long as any old holder or removed newcomer in reach is still to be copied.
It works those out at every tick, whatever the word names, and copies one again that has reconnected (`node/bypassed.go`).

**Tests.** `TestALossKeepsWhatARemovedNewcomerHasThatIsStartedWhileItWaits`, `TestARepeatedWordKeepsWhatARemovedNewcomerHasThatWasStartedSince`,
`TestALossKeepsWhatTheOldHolderHasBehindANewcomerThatHasForgotten`.

**Cost.** During a change of members, each node that accepts a loss copies the old holder, and waits for it if its disk hangs; the `503` names it.
It waits up to 3 s for one whose link has only just failed.
