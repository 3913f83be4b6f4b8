# Recent records without Pebble

## The problem

A decision cost each replica about 18 µs in the store. Its vote was encoded into a Pebble batch, copied to the log, to a list of pending
commits, to a cache and to a journal of changes, hashed, and added to a filter. Then all of that happened again for the decision. The
aim was 2 µs for everything but the resting tables and the digests.

All figures are from a virtual machine of 32 cores with a load of 40 to 110, on which a read that misses the cache took 200 to 270 ns.
Runs in turn differed by a tenth, so shares of one profile are firmer than times.

## What was built

[The manual](../docs/architecture.md#the-store) describes it. These were the choices.

| question | chosen | the other way, and why not |
|---|---|---|
| small state | one manifest, rewritten at each checkpoint | Pebble for headers and the like. It would keep its memtable, its compactions, and the running sum that detects a cut manifest. Not built. |
| a merge's list of tables | an ordinary commit in the log | Rewriting the manifest, which has 14 kB of digests a group. A discard would also have needed two files to change at once. |
| what a mark names | how many changes ago the vote was | The slot. If the vote's commit is lost, a salvage would then mark an earlier vote for another value. |
| digests | in the background, and votes only on demand | At each commit. A point of the change log then has its digest, but every vote is hashed. A point now has a random mark of its commit. |
| a bad file of the change log | counts as pruned | Setting the store aside. The log only saves time. |
| format 4 | read with Pebble, and written as tables beside it | Converting in the background. Every read would have had two paths. |

## What it gained

Five nodes of one core, mutual TLS, the Go client, random names, flat out. The first version took a decision from 182 µs to 73, but other
changes landed in those minutes, so that is not its gain alone. By the profiles, the store with its tables and digests went from 16 µs a replica to 6.5.

| share of a busy node, % | first version | with both changes below |
|---|--:|--:|
| commit, of which write and sync | 17.0; 2.9 | 13.1; 3.0 |
| look-ups and their prefetching, without the tables' filters | 6.5 | 5.7 |
| checkpoints, with the table | 7.3 | 6.2 |
| digests | 5.1 | 5.1 |

Without tables and digests that is about 3.3 µs a replica, so **the aim of 2 was missed** on this machine. `BenchmarkFlatOut`, on one core with its files in
memory, gave 2.8 to 3.7 µs for everything.

| | Pebble | now |
|---|---|---|
| opening a new store on a disk, ms | 71, 54, 54 | 18, 23, 22 |
| its heap, MiB | 10.4 | 1.2 |

Converting a killed store of `d01b7dfa` with ten million records and 1.3 GB took 14.8 s and 180 MB, after a first attempt was killed.

## Waiting for memory

Most of what remained was cache misses. Between a vote and its decision, a node's sockets sweep the whole cache.

| trial | result |
|---|---|
| Each group's records side by side, and not in the frames of the log. **Kept.** | Sorting and writing the groups of a checkpoint fell from 5.7% to 4.5%. |
| Plain reads of a group's last entries and records at each look-up, to overlap the misses | Nothing: two thirds of the wait was for the index. |
| A Bloom filter of 2 bytes a slot before the index, and a ring of the last 64 hashes ([the patch](recent-records-ring.diff)) | Look-ups fell from 11.6% to 10.3%, and commits rose. The filter missed the cache as the index had. |
| Huge pages for the whole heap | Look-ups fell by about one point, and a decision cost no less (84 and 74 µs, against 75 and 80). Each node took 200 MB. |
| Prefetching for 48 writes at a time while encoding, and six writes ahead while applying. **Kept.** | Commits fell from 17.2% to 13.1%. |

## The fixed cost of a flush

At the peak the sync takes 8.5% of a node, the write 1.7%, `statfs` 1.1%, and the two counters 0.9%.

- **Asking for the free space only every 20 ms** was written and dropped. It could save that 1.1%. But a disk that another program fills
  at once would then fail a write, which closes the store, where it now refuses the commit and goes on serving reads.
- **A second flush in flight.** The flusher is 19% of a node's work, so it should carry four cores. A trial began the next commit while the last one's replies
  were being released. Three nodes of two cores decided 89, 86 and 86 thousand a second with it, and 84, 94 and 99 without. Under load every group is
  in every flush, and a group has one flush at a time, so the second found little to take. Four cores a node were not tried.

## Wrong guesses

- *"Records should stay in the log's own buffer, with no copy."* The copy costs less than reading a group's records from all over memory.
- *"A smaller structure will stay in the cache."* At 200 kB in all, it did not.
- *"A conversion needs as much room as the old files take."* Pebble compressed them, and the new tables do not. It now asks each old table for its uncompressed size.
