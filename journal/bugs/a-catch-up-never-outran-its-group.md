# A catch-up never outran a busy group

**Found by.** A model-run test of the core.

**How it showed.** One group decided 100 values of 40 KB a second, with round trips of 100 ms. A node that rebooted did not vote until the load ended.

**The cause.** A replica has one fetch out at a time, and a page held 256 KiB. So it copied 2.5 MB a second, while the group wrote 4.

**The fix.** The source doubles its pages, up to 2 MiB, while the group writes more than half as fast as the replica copies. That holds for learners too, and for voters for which a seal waits.
The first try widened only pages of the change log, and failed: the replica was scanning, and new names kept sorting after its cursor.

**The test.** `TestARebootedNodeOutrunsABusyGroupFarAway`.

**The cost.** None for a group that is quiet.

## Over 2 MiB in a round trip

Such a group still outran a catch-up. With a round trip of 320 ms and values of 64 KB:

| what the source sends for a pull | 200 values a second | 400 |
|---|---|---|
| a page of up to 2 MiB | no vote under load | not run |
| a page of up to 6 MiB | a vote within 9 s | not run: a round trip's writes outgrow any message |
| **a train of up to 16 pages** | a vote after 6.4 s | after 6.9 s |

The wider page only moved the limit, and left the link's queue no room. In a train, each page goes on from the last one's cursor, and is read when the link has nearly sent that (`host/pagetrain.go`). The core is unchanged, since it merges a page only at its present cursor.
The receiver looks their records up in order, and asks again only after the last. A trace of the first trains showed two more causes: doubling took five round trips for each source, and an empty page, which only passes over changes that the receiver holds, ended a fetch. Both are mended.

A train carries 32 MiB, which is five times Linux's largest TCP window by default. At 600 values a second, the node did not vote within 9 s; we did not wait longer.

**The test.** `TestARebootedNodeOutrunsAGroupThatFillsSeveralPagesInARoundTrip`.

**The cost.** Trains run only over round trips of 20 ms or more, and need map format 6. Their receiver drops them once 64 MiB wait for its disk.
