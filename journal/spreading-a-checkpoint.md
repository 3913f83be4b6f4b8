# Spreading a checkpoint

**At 30,000 decisions a second on a core each, the p99 fell from 6.4 ms to 4.3. The aim was 3, and was missed. A decision costs what it did.**

## The problem

A timeline of the five nodes' cores put nine slow calls in ten at the end of a checkpoint. There were five causes.

- The manifest, with 14 kB of sums for each group, was encoded and written with no pause, and then synced in one piece.
- The sizes of checkpoints differed from node to node, but the least gap of 2 s between them did not. So all nodes ended theirs together.
- Pebble's syncing file holds back the last megabyte of each table and each file of changes. The next commit's sync waits for it.
- A checkpoint stopped pausing once 8 MiB more had been written, though under load the next comes at up to 48. So flat out it hardly paused.
- On ext4 with `discard` and no journal, deleting a table of 20 MB took 2 ms of processor, and held up other files' syncs for 6 to 8 ms. A merge deletes eight.

## What was built

A checkpoint sleeps for 2 ms whenever it has done a larger share of its work than has passed of the time until the next. Its manifest pauses likewise, and the gap differs by node.
Every new file goes to the disk in steps of 256 KiB. A merge that is not behind sleeps for 3 ms in place of 1, and frees its inputs a megabyte at a time.

It cuts a table short only once that has no name left, so no crash and no hard link can show a short table.
The old manifest is still freed at once, since the scrub may be reading it.

## Measured

These are runs of `bench compare`, in turn on a quiet AMD EPYC, with five nodes on one disk.

| | before | after |
|---|---|---|
| `--test latency --rate 30000 --warm 6s --length 15s`: p99, ms | 6.9, 6.4, 5.3 | 4.3, 4.2, 5.0 |
| the same: p50 | 2.2, 2.4, 2.0 | 2.0, 2.0, 2.2 |
| `--test peak --length 6s`: thousand a second | 108, 149, 178 | 173, 167, 158 |
| the same: p99, ms | 80, 45, 35 | 37, 40, 37 |

The peak shows no gain. Its first run was also the machine's first, and a virtual machine's first use of a page is slow: in other first runs, page faults were the largest part of the slow moments.

An earlier series took the first three causes alone, in runs of 6 s on a new store after 2 s of warming. The last two were not measured apart.

| p99 at 30,000 a second, ms | |
|---|---|
| before | 5.4, 6.1, 6.3 |
| a paced manifest, gaps that differ, and small steps to the disk | 5.5, 5.1, 4.9 |
| that, with logs grown beforehand and no old manifest ever freed, as a trial | 4.0, 4.4, 3.3 |

So a short run of a new store also measures the growth of its logs, which lasts until its second checkpoint. Growing the idle log in the background would help only in those seconds, and was not built.
The nodes' cores are over nine tenths busy at this rate, so any background work lengthens their batches.

## Smaller gains, and what was not built

| | |
|---|---|
| SHA-256 of two records at once | 125 ns a record in place of 180, on an Intel Xeon. That is under 1% of a node that works flat out. |
| One look at the free space for 20 ms, if a gigabyte is to spare | It took 0.8% of a node under `switch` with `--gap 2ms`, and now takes under 0.15%. The look was never evidence: a disk could always fill between it and the write, and that still stops the store as a crash would. |
| 100 million records | `BenchmarkLargeStore`, one run of each side by side: adding a record took 2.37 µs of processor and takes 2.28, and a decision 5.8 and 5.6. That is within the noise. |
| A commit in one system call | Not built; it has five. The write and the sync took 6.5% of a node under `switch`, and the look at the log's path and the two counters 1.9%. Those three must follow the sync and come before any reply, or a deleted or restored store could pass for current. A chain in io_uring would need a second way for the containers that forbid it. |
| Showing a commit to readers before its sync | Not built. It would save the second pass over the groups, an estimated 2% of a node flat out, but comparisons and the feed would then read what is not durable. |
| Larger checkpoints still | Not built. They would save the first merge, for hundreds of MiB and a longer replay. |

Flat out, no function of the store takes more than 3.2% of a node. The largest are prefetching, the set hash and SHA-256, and peers of earlier releases fix the last two.

## Wrong guesses

- *"Pacing the manifest will end the tail."* Alone it gained under a millisecond.
- *"The first test of the gaps shows that they differ."* It passed on the old code too, since its checkpoints came by size.
