# A disk that was emptied during a downgrade is behind again

**Found by:** not recorded.

**How it showed.** A node went back to 0.1.0, lost its disk there, caught up, and was upgraded again. It counted as behind. With a second node of five emptied
and a third down, the group refused, though three whole disks were up. That breaks promise 4.

**Cause.** 0.1.0 does not move the lasting counter, which still names the lost disk as the last that voted.

**Why it is open.** The counter could be ignored for a store that 0.1.0 wrote last. But a backup from before the upgrade is such a store too, and
also has fewer flushes than the counter. Put back block for block, with the rollback counter that it had, only the lasting counter shows that it is old.
Promise 1 comes first.

A tester of the counters found a sibling: a directory that was moved with `cp -a` under 0.1.0. That release leaves the seal and its record alone, so the upgrade takes it for a copy, as it must a restored backup.

**Tests.** `TestKnownIssueADiskThatWasEmptiedDuringADowngradeIsBehindAgain` and `TestKnownIssueADirectoryThatWasMovedDuringADowngradeIsBehindAgain`, which imitate 0.1.0.

**Cost.** Nothing was changed. The lasting counter costs such a node one catch-up at its upgrade, and its groups a vote meanwhile. That was not timed.

**Since then.** Release 0.1.0 [refuses converted data](../breaking-the-formats-once.md), so there is no downgrade to it.
