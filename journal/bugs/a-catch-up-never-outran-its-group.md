# A catch-up never outran a busy group

**Found by.** A model-run test of the core.

**How it showed.** One group decided 100 values of 40 KB a second, with round trips of 100 ms. A node that rebooted did not vote until the load ended.

**The cause.** A replica has one fetch out at a time, and a page held 256 KiB. So it copied 2.5 MB a second, while the group wrote 4.

**The fix.** The source doubles its pages, up to 2 MiB, while the group writes more than half as fast as the replica copies. That holds for learners too, and for voters for which a seal waits.
The first try widened only pages of the change log, and failed: the replica was scanning, and new names kept sorting after its cursor.

**The test.** `TestARebootedNodeOutrunsABusyGroupFarAway`.

**The cost.** None for a group that is quiet.

## What remains

One group that writes more than 2 MiB in each round trip still outruns a catch-up.
