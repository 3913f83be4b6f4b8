# Reusing the store's memory, and what is left of its time

**The store's garbage at 30,000 a second fell by half, and the p99 from about 5.0 ms to 4.1. Flat out the profile shows 3% saved, which runs in turn cannot confirm. The disk's format is as it was.**

## The problem

Collections met half of the slowest calls, and the store was over half of a node that works flat out. This is `perf` on five nodes with a core each, on a disk, in a run with one merge.

| | % of a node | of which new pages of the kernel's cache |
|---|--:|--:|
| checkpoints | 17 | 5.1 |
| commits: the log 4.9, applying 4.5, encoding 3.2 | 14 | 0.3 |
| merges | 10 | 3.1 |
| digests | 6 | |
| look-ups and their prefetches | 8 | |
| repair and the scrub | 3 | |

**A collection stops a node with one core twice.** Marking takes about 6 ms. The live heap is nearly all the store's, and has few pointers. Then Go sweeps for 5 to 10 ms, and that goes by the bytes of garbage.
The sweeper keeps the core until the kernel's next tick, which is 4 ms here. So only fewer collections help.

## What each change gains

| change | measure | before | after |
|---|---|--:|--:|
| a table takes over the chunks of the one before the last; encoded sums and buffers are kept | MB that those allocate in 14 s at 30,000 a second, the first filling included | 114 | 37 |
| a checkpoint prefetches each record six turns ahead | % of a node that copies records in sorted order | 2.6 | 0.7 |
| the filters' hash takes a name in one piece | % in the hash | 1.4 | 0.7 |
| a Bloom filter is filled by words, with a prefetch | % in filling it | 0.7 | 0.3 |
| the buffers of commits over 1 MiB are kept for a second | thousand decisions a second, with values of 1 and 4 kB | 24.4, 22.3 | 25.9, 23.2 |

All together, in turn on a machine of their own, with `compare`:

| | `c87abbe1` | with these changes |
|---|---|---|
| p99 at 30,000 a second in memory, ms | 5.5, 5.0, 4.9, 4.0, 5.9 | 5.4, 4.1, 3.6, 3.3, 5.2 |
| flat out on a disk, thousand a second | 152, 172, 158, 183, 155 | 169, 140, 180, 173, 152 |

## Who owns a chunk

A look-up used to return strings that lay in the table's chunks, so no chunk could be used again. [chunks.go](../internal/store/recent/chunks.go) has the rule now.

| option | |
|---|---|
| mark each chunk that a reader has seen | Not built. A chunk holds 130 records, so reading one slot in fifty would spoil nine chunks in ten. |
| allocate a copy for each look-up | Not built. A vote outside a run is read back for its decision, and that path allocates next to nothing. |
| **copy small records into pieces of 4 KiB, and mark the chunk of a large one** | Chosen. Tables of large values are therefore garbage as before. |

A scan pins its tables, and the change log's names are copied. The store's tests overwrite each chunk as it is given back. So did 200 seeds of the simulator, and a cluster under `flat-mixed` that read every slot back.

**The cost:** a busy node holds two full tables for each group all the time, where it held one and a half on average. The heap at which Go collects grew from 250 MB to 268.

## What failed

[The patch](reusing-the-stores-memory-trials.diff) has the second and the third.

| | |
|---|---|
| Time slices of 300 µs | The sweeper still ran for 3.6 ms at a stretch, since the kernel ends a slice only at a tick. |
| A decision outside a run shares its vote's bytes | 1% with large values, and nothing that the rate showed, for a second use of trusted code. |
| Prefetching ahead for the change log, in place of a group's chunks at once | The same time in other places. |

## What stands in the way

- **New pages of the cache cost this virtual machine about 6 µs each,** 8 to 13% of a node in most runs. In two runs the same writes took a third of that, so the cost is probably the host's, for memory that the guest had given back.
  Direct writes would avoid it, but repeated proposals and a replica that catches up would then read the disk. They were not built.
- **The rest has no peak.** No function of the store takes over 1.6%, and most of the larger ones wait for memory. SHA-256 and the set hash take 1% each, and a record is already hashed only once, unless a comparison finds it undecided.
- No change of the format promises 5% by itself, short of leaving values in the log.

## Wrong guesses

- *"A checkpoint's records are in the cache, since it prefetched the whole group."* Its pauses within a group empty the cache again.
- *"The store is slow to mark."* It is quick to mark, and its garbage was slow to sweep.
