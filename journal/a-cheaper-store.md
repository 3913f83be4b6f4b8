# A cheaper store

**The store takes 14 µs of a decision in place of 20, and five nodes decide a sixth more. The aim was to more than halve it, and that was missed.**

## The problem

After [runs](runs.md#what-is-left), the store was the larger half of a node that works flat out: about 4 µs a replica, or 20 a decision with merges and the scrub. The aim was 7.

## The floor

This is a replica's time for a record of 115 bytes. The floors are estimates from small benchmarks on an Intel Xeon, where reads of memory take 140 to 200 ns one after another, and 10 to 16 ns if they overlap.
The other columns are medians of the runs under [each change](#what-each-change-gains), on an AMD EPYC with the files in memory.

| ns | floor | what sets it | before | after |
|---|--:|---|--:|--:|
| the log and the calls around it | 100 | 230 bytes, since a decision is logged whole | 280 | 270 |
| encoding and applying two writes | 200 | two copies, and eight lines of the cache | 760 | 650 |
| finding that the slot is new | 120 | a hash, and a line for each run | 750 | 390 |
| digests | 280 | SHA-256 of two blocks takes 95, and the set hash's 128 blocks of AES take 140 | 780 | 650 |
| checkpoints | 200 | sorting, and the kernel's copy of 175 bytes | 1,010 | 500 |
| the first merge | 170 | the kernel's two copies | 420 | 260 |
| **with the scrub and comparisons** | **1,100** | | **4,150** | **2,880** |

So the aim, 1,400 ns, is within a third of this design's floor. What lies between has no peak: outside the hashes and the kernel, only prefetching takes over 100 ns.

## What each change gains

Each build has one change more than the last. Five builds ran side by side, as three nodes each, for 2.9 million slots of `verdict bench flat-random --deployed --go-client`, under `perf`.
A cell is the median of three runs, in ns a replica. The machine's speed varied by a quarter between runs, and builds in one run by 5%, so read each change in the part that it touches.

| change | part | before | after |
|---|---|--:|--:|
| Bloom filters for the newer tables | look-ups; checkpoints | 650; 1,009 | 423; 977 |
| larger checkpoints under load | checkpoints; merges; look-ups | 977; 407; 423 | 720; 294; 388 |
| merging by one word of each name, with no heap | merges | 294 | 254 |
| a radix sort, and fewer copies for the change log | checkpoints | 701 | 655 |
| a busy group's sums are copied at once for the manifest | checkpoints | 591 | 501 |
| prefetching in bursts; a decision leaves the index alone | applying; look-ups | 496; 381 | 411; 295 |
| padding SHA-256's input ourselves; fewer wake-ups | digests | 747 | 705 |
| summing 128 entries at a step, in place of 64 | digests | 705 | 645 |

The set hash came later. Processors with VAES and no AVX-512, such as that EPYC, summed one block an instruction, in 260 ns. They now sum two. On the Xeon that takes 178 ns in place of 336, and on the EPYC digests fell from about 650 to 490.

Five nodes on a disk, in three turns with the build before, and without the last two changes:

| | before | after |
|---|---|---|
| `flat-random --go-client` for 22 s, thousand a second | 98, 112, 124 | 123, 133, 156 |
| the store, µs a decision | 26, 22, 20 | 17, 16, 13 |
| the store's time over that of all the rest | 1.32, 1.15, 1.17 | 0.89, 0.85, 0.89 |
| `peak --rate 30000`: p99, ms | 59, 59, 40 | 45, 29, 19 |
| `peak`: p50; p99, ms | 1.60, 1.62, 1.45; 2.8, 2.7, 2.5 | 1.50, 1.38, 1.21; 2.6, 2.4, 2.1 |

And with every change, in three more turns:

| | before | after |
|---|---|---|
| `flat-random --go-client`, thousand a second | 99, 122, 127 | 126, 143, 147 |
| the store, µs a decision | 26, 19, 20 | 17, 14, 14 |
| the store's time over that of all the rest | 1.32, 1.17, 1.21 | 0.86, 0.81, 0.80 |
| `flat-mixed --go-client` for 7 s, which ends before any merge of the new build | 64, 68, 63 | 72, 82, 84 |
| a node's resident memory, MiB; each of its logs, MB | 290; 20 | 390; 48 |

With 100 million records (`BenchmarkLargeStore`, one run of each side by side), a decision fell from 8.4 µs to 6.7, and adding a record with all its merges from 3.5 to 2.8. Both include the benchmark's own work.

### What it costs

- **Larger checkpoints** take up to 130 MiB more of a node that works flat out, and each log grows to about 50 MB in place of 20. A start after a kill then replays three times as much. At the target's rate, checkpoints are as they were.
- **A Bloom filter** takes 3 bytes a record in place of 2.5, and passes one absent slot in 9,000 in place of 65,000. So 60 million records have one, where 80 million had the older kind.

## A commit is still six system calls

They are `statfs`, the write, the sync, a look at the log's path, and a write to each of two counters. This is a loop in C on ext4, with a commit of 3 kB. Each cell has the medians of two runs.

| µs | processor | elapsed |
|---|---|---|
| as it was | 59, 58 | 207, 200 |
| `statx` without times, in place of `stat` | 55, 50 | 192, 178 |
| **and the log's zeros written 64 KiB at a time, in place of 512** | **40, 42** | **148, 162** |
| a direct write and a sync | 43, 41 | 172, 157 |
| one direct, synchronous write | 39, 39 | 150, 147 |

A read of a file's times makes Linux give the next write a new one. And a sync visits every block of the cache's large page. With both mended, a direct log gains next to nothing, so it was not built.
The other four calls take 1 to 2 µs each, and 1% of a node under `switch`. Mapped counters would save half of that. But a fault on a hung disk would then hold a thread that Go's collector waits for, and so stop the whole node.

## What failed, and what was not built

| | |
|---|---|
| Larger checkpoints for large values too | The logs grew to 130 MB each. Three nodes whose disks filled flat out then failed to retire a prefix within 10 s in three runs of four. The old build failed in none of three, but more of its nodes had room, so the cause is not proved. Each write now earns only 128 bytes of the extra. |
| A pause of 4 ms after each flush | Commits fell from 1,320 ns to 1,150, and a decision cost no less. Most of the cost is for each write, and not for each flush or group. |
| A manifest without the sketches | Not built. Undoing each group's edits was nearly half of its cost, and larger checkpoints share the rest: about 40 ns. |
| One record in the log for a run, and one for its marks | Not built. A [salvage](bugs/salvage-of-a-damaged-vote.md) needs each decision whole, and parity takes 32 KiB a commit. |
| Keeping a slot in its run's memory, or one index for the node | Not built. The copy takes about 100 ns with its allocation, and digests and checkpoints would each wait about 40 more for scattered records. |
| A cheaper digest | Not built. It needs a key that the nodes share, and a pass over all stored records. Sixteen lanes of SHA-256 in assembly would save under 100 ns, and nothing without AVX-512. |
| Merging sixteen runs at a time | Not built. At 100 million records it would save a pass of 300 ns, and add eight filters of 20 ns. Each page of a listing would read from eight more runs. |

## Wrong guesses

- *"Prefetching six writes ahead hides the wait."* Each lock between two prefetches seems to wait for the last one's page table. A burst of 48 writes before any lock does better.
- *"Halving the work for each write is a matter of layout."* It gained a seventh. The rest is a dozen steps of 20 to 60 ns.
- *"Reading SHA-256's state allocates nothing."* Under the race detector it did, once for each record, and a test of allocations failed.
- *"Fourteen seconds show the gain."* With larger checkpoints such a run ended before its first merge, and the store seemed 7% cheaper than it is.
