# Slow reads outlasted a catch-up

With every read of the disk at 200 ms, one group in three did not vote after 14 minutes under load. Nobody knew why, and it had no test.

On the simulated clock it shows in seconds. Three nodes decide 300 slots of 1 KB a second, one misses 20 s of them, and reads become slow as it returns.

| the node that returns | slow disks | before | now |
|---|---|---|---|
| has rebooted | its own | no vote in 120 s | 5 to 6 s |
| has rebooted | all | no vote in 120 s | 4 s |
| has rebooted | its sources' | 1 s | not run again |
| has an empty disk | its own | 1 s | not run again |
| has an empty disk | its sources', or all | no vote in 120 s | **no vote in 200 s** |

**The cause was that a page's records were read one after another,** at its source and again where it was merged. That is five a second, and the group wrote 300.
Once one read has taken 10 ms, the next 256 now go to the disk together (`store/overlap.go`). A quick disk is read as before, with no goroutine. The two ends were changed together, so we do not know the source's share.

## A refill

A refill scans its source. It gained 150 records a second at first, and 70 after three minutes, in pages of about 250. Each page found its place in every table anew, one read after another, and the tables grow in number.

Once that has taken 10 ms, the store's next iterators open their tables together, each with a read that is long enough for its share of a page (`runs/iterator.go`). A page then costs one or two reads' time, however many tables there are.
So a piece of a shipment also comes before it is taken for lost. On a quick disk it costs two looks at the clock.

**The test.** `TestARefillUnderLoadEndsThoughEveryReadIsSlow`, in which the node has 30 s.
