# Erasing retired records

**The problem.** A retired slot must leave every file within two minutes, while callers hardly notice. To delete tables is not enough. Each group keeps a
count, a digest, a sketch and a set hash of its records, and the scrub condemns a store whose records do not add up to those. The bytes are also in both
logs, and the names in the change log. Groups share the tables, but each gets its marker at a moment of its own.

[The last section](#how-long-an-erasure-takes) has the times. All times here are from a machine with a load of 80 to 115 on 32 cores.

## Keeping the sums right

| option | cost | |
|---|---|---|
| sums for each table and group | 14 kB each, so 2.8 MB for a table of 16 to 32 MB, and every merge would hash every record | not built |
| read the range in all groups, and subtract in one commit | 12 s for 25 million, unpaced. The commit had 3 MB, and ended every cursor, so each absent replica and each feed would scan its groups again | the first design; deleted |
| delete first, and add up what remains | 20 minutes of a core for 2.5 billion, with no comparisons meanwhile | not built |
| **read the smaller side, group by group, and let a checkpoint store the result** | 0.85 µs for each record read. To retire 16.5 million took 50 s with as many remaining, and 8 s with 1% remaining | chosen |

So a day's space does not return "in seconds" if a year's remains: 100 million records have to be read. Deleting the tables then takes two seconds for 1.4 GB.

A cursor stands for a set of records, and a marker stands for more than the records that it replaces. So cursors stay valid. While two replicas have deleted
different spans their sketches cannot be compared, and a copy follows the change log. Under the peak that cost 18,000 to 29,000 copied records a node in 50 s.
To keep the subtracted sums for such comparisons would save those, but replicas pass through different sets of markers, so it was not built.

The change log could simply be dropped, but every watermark's step would then make each feed scan. Its files are rewritten with blank names instead.

## Wrong guesses

- **Deleting is what callers will feel.** The worst five seconds were those of the seal: a p99 of 39 ms, against 6.5 while erasing. All 200 groups were closed at once.
  They now begin 3 ms apart. On empty nodes with files in memory, the p99 of five seconds with one retirement was 7.3, 7.6, 17.9 and 10.5 ms before that change
  (3.2 and 10.1 with none), and 2.8, 3.3, 2.0 and 2.0 after it (2.8 and 1.8 with none). The command takes 1.3 s in place of 0.2. On the shared disk, noise of up to 285 ms hid the difference.
- **The logs are small.** After nearly all of 3 GB was retired, the tables had 17 MB and the logs 155 MB. They are now shortened.
- **A random test covers the races.** Three of four deliberate mistakes in the cut passed it, and each now has a test of its own.

## Beside it: the scrub after a start

With 33 million records, the quick check of the tables took 11 to 16% of a node's core, and half of that was cache misses in the filters. Asking about 32 slots at a time
brought it from 12.2 and 10.6% to 7.4 and 8.8%. Its bursts are also a fifth as long now. The p99 varied too much between runs, from 5 to 24 ms, to show a gain.
Before that change such a node held 0.81 of an empty one's rate, in one run. Its profile had 7% in the scrub, 5% in reads after a filter's false yes, and 3.5% more in the filters.

## A hundred million under the peak

[The published figures](#how-long-an-erasure-takes) have the runs. On one core both aims are missed if as many records remain, because the cut must hash 100 million records beside the callers.
Only sums that are kept for each range of names would avoid that.

- **The first seconds had a p99 of 28 to 42 ms,** in five runs of five. The command's estimate read 2,000 records in each of 200 groups at once. With the groups spread over a second,
  the first two seconds after the command had 10 and 36 ms on one core, so that was not the whole cause.
- **A cut offers its core every 64 records.** By itself that took the p50 from 2.6 ms to 1.2 and 1.4, against 1.1 with no erasure. The disk's noise hid the p99.

## How long an erasure takes

| records on the node | retired | until no file has them | measured on |
|--:|--:|--:|---|
| 17 million | one, just written | 3 s | three nodes of one core, idle |
| 100 million | all of them | 14 s | three nodes of one core, under the peak |
| 200 million | 100 million | 155 s on two nodes, and over 170 s on the third | the same, with the old tables in memory |
| 200 million | 100 million | 100 s | the same, on a node with three cores and `GOMAXPROCS=4` |
| 2.5 billion | 100 million | 100 s with four cores, if the disk reads 100 MB a second | **extrapolated:** as many records are read |

These are single runs of release 0.2.0, on a very busy virtual machine (AMD EPYC). **On one core, a large erasure that leaves much behind takes over two minutes, and triples the p99:**
in the third row the peak's p99 over 10 s was 2.4 ms before, and 4.5 to 13 ms meanwhile, with a median of 8.4. In the second it was 7.9 ms before and 4.8 meanwhile.
With three cores a node it was 4.1 ms before, and 3.9 and 3.0 in the first 20 s; the rest of that run was not measured.
