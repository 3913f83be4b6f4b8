# `accept-loss` on an old map passed over members that were up

**Found by** a tester of the operator's commands.

**How it showed.** Two of five nodes had been replaced, and the other three kept the founding file, as they may. Those three lost their disks, and the two new nodes had damaged files.
`accept-loss` at the three did without the two old nodes, and went on with version 0 of the map. A rival won 500 of 500 decided slots, all of which could have been salvaged.

**Cause.** A loss asked only the members of its node's map, and those without a seat only if that map showed a change. A later map arrives by gossip, but not from a node whose store
is damaged or does not open. The same went for the map of a restored disk, and for a founder that had been given a seat since.

**Fix.** A loss copies every member in reach, whatever the map shows, and every connected node whose id only a later map can have (`node/bypassed.go`). Such a node answers once its store is open and
it believes a map, and it spreads that map. The `503` gives its address. A node without a map calls more of the members, so that they know of it. While such a node is connected, empty disks form no group, and no file is trusted without its answer.

A node that is no member holds a loss up only while it runs: stop it, and give the word again. With TLS it needs a node's certificate to connect at all.

`vouch` needs no such rule. If the word is true, the disk has every claim that it ever confirmed, and the fence does not rest on the map.

**Tests.** `TestALossOnTheFoundingFileWaitsForAMemberThatItLacks`, `TestALossOnRestoredDisksWaitsForAMemberThatTheirMapLacks`, `TestALossOnTheFoundingFileKeepsWhatAFounderHasThatWasGivenASeatSince`,
`TestAFileIsNotTrustedBesideALaterOneAtAMemberThatItLacks`, `TestEmptyDisksDoNotFoundAClusterBesideAMemberThatTheirFileLacks`, `TestALossWaitsForANodeThatIsNoMemberOnlyWhileThatRuns`.

**Cost.** Even if the members have never changed, a loss waits for any of them in reach whose store is not open or that runs 0.1.0, and up to 3 s for one that is down.

## What no protocol can mend

If every later member is down, new machines with an old file hold the same bytes, and hear the same messages, as in a cluster that never changed. The command cannot name those members then, and its warning says so.
`TestKnownIssueALossCannotNameAMemberThatIsDownAndThatNoMapHas`.

**Since then.** `accept-loss` [was deleted](../deleting-online-recovery.md), and what was open here went with it.
