# A group that waited after reboots did not say why

**Found by** the review of 0.1.0, for the wait itself; who found the missing advice is not recorded.

**How it showed.** A catch-up among rebooted disks now waits for every seat. With four of five up, the `503` said only that
"the others are catching up". It named neither the missing node nor a cure, and a node outside the group gave no reason at all.

**Cause.** The advice in `internal/node/trouble.go` assumed that such a wait ended after 3 s.

**Fix.** `inDoubt` recognises the wait, and `cures` names the node and the three ways out. The status, its page, `/readyz` and the log
show the same words, `verdict_groups_in_doubt` raises an alert, and a refusal carries its reason to a node that holds no seat.

**Tests.** `TestRebootedNodesWaitForTheFifthSayWhyAndGoOnAfterEachCure` replaces the test in which four returned unaided, and
`TestANodeWithoutASeatPassesOnWhyTheGroupWaits` is new. The simulator requires the words, then draws a cure, and times it.
The judge of faults owes no answer while two or more have rebooted and the fifth cannot be copied. It owes one again when the
fifth is back, with or without its disk, or when three say that they vote. In simulated runs with synced rollback counters it no longer
excuses a reboot at all. The scene `blackout` now brings the fifth back, once with its disk and once without.

**Cost.** Availability: after two reboots with another node away, the group decides nothing until one of the cures.

## Why no protocol can do better

Two runs that look the same to every node in reach must get the same answer. Call the nodes a to e.

| | an honest run | a run that looks the same |
|---|---|---|
| one rebooted, two away | a reboots, and b and c are dead. | a, b and c decide a slot while d and e hear nothing. a is put back block for block, and b and c are cut off. |
| two rebooted, one away | a and b reboot, and c is dead. | a, b and c decide a slot while d and e hear nothing. a and b are put back block for block, and c is cut off. |

In both columns the nodes in reach hold the same bytes, and receive the same messages. On the left promise 4 wants a rival's
proposal to win within seven seconds. On the right promise 1 forbids that, for as long as the cut lasts. Promise 1 comes first.
Larger quorums would only move the conflict: four votes in five break promise 4 whenever two nodes are down.

Only something that is never put back tells the runs apart: an operator's word, or the device of `--sync-rollback-counter`.
`TestKnownIssueAMajorityWaitsAfterReboots` plays the left column.

**A fifth whose store is slow to open** has said nothing of what its disk holds, so the same argument covers it (`TestKnownIssueRebootedNodesWaitForAStoreThatIsSlowToOpen`). That is what seed 95462 of the third 100,000 showed.
The wait could be shorter, though never bounded. We counted some 120 calls in turn that read, in opening a store of four tables. Half of them open, list or look at a file,
and most of the rest read a table's footer and index. About 75 are Pebble's own. The simulator charges each call in full, where a kernel answers most from its cache.
To go on within seven seconds at 100 ms a call would take a cache of our own under Pebble, and the next slower disk would miss again. None was built.

**A fifth whose flushes hang** is waited for too, and so is one that `SIGTERM` has ended in that state (`TestKnownIssueRebootedNodesWaitForAFifthWhoseDiskHangs`). Once it has ended, it is c in the second row. That it stopped
cleanly says nothing of a and b, and a lasting counter goes back with its machine. While it still runs it could be read, but it cannot flush the others' claims, and a copy
without that fences nothing:

1. The first a is only cut off. It has b's vote for x, and waits for c's. Copies of a and b from before that vote start, and claim their seats.
2. They copy c, which has no vote for x, and go on. With d they decide y.
3. c restarts, without the claims. It votes for x, and the first a tells its caller that x has won.

Only two disks have forgotten there, so promise 1 must hold. c could note outside its disk that it must not vote after a restart, by spoiling its rollback counter.
That would be safe, as far as we can see, and would help only while its reads still work. It needs a second way through the flush gate, and was not built.
