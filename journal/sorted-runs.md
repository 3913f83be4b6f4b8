# Sorted runs in place of Pebble's levels

**The problem.** A node is to hold 2.5 billion records. With Pebble and random names, a decision cost the store 18 µs of processor at
one million records, 30 at ten million, 97 at a hundred million and 126 at two hundred. Its filter of 8 MiB passed 99% of new slots
at a hundred million. Discarding a group wrote 25 to 38 times the group's size. Deleting a day's names freed nothing with the group
first in the key, and with the name first, one group could be read only by reading all.

**The choice.** Size-tiered runs of our own, in `internal/store/runs`. A run is cut into files by name, and each file is ordered by
group. That gives both the cut and the group. [The last section](#the-figures-of-large-stores) has today's figures.

All times here are from single runs, on three cores of a busy virtual machine. They vary by a third; counts are firm.
The table of sizes in the docs was measured before three changes below: prefetching, the order of merges, and the halving of filters.

## The options

| at 100 million random names | µs to add a record | µs a decision | a new slot |
|---|--:|--:|---|
| Pebble as it was | 19 | 97 | 38 µs, 0.87 reads |
| Pebble with a filter of 128 MiB | | 29 | 2.1 µs, 0.02 reads |
| Pebble that ingests sorted decisions, with such a filter (a prototype) | 11 | 29 | 1.6 µs |
| **sorted runs,** with the real log and sums | 3.4 | 9.4 | 1.3 µs, 0.008 reads |

The last row includes the gain of [the new commit path](recent-records.md). The runs alone take 1.0 µs to add a record at 37 million,
with the making of the test's names (`BenchmarkFill`). A third of that is the kernel's.

**Pebble's table format, inside our runs.** Writing and reading back a record took 0.41 µs with no filter and no compression, against
0.35 with our format and its filter (`BenchmarkFormat`). We had expected a far larger gap, and speed alone would not have decided it.
Two other things did. Its index is read through a cache, and cannot be kept whole and small in memory. And its blocks cannot be
found safely without that index, since a client's value may look like one; that once needed a list beside each table. Our blocks
begin with the table's random id.

**No compression.** Names are stored as differences from the previous name, and values as they are. Values that compress well take more disk than they did.

## The new slot costs more than the merges

We guessed that asking a dozen filters would take 0.5 µs, since the processor would overlap the cache misses. It took 2.4.

| 101 million records in 12 runs | µs a new slot |
|---|--:|
| the library's `Contains` in a loop; a binary search of names for each run's file | 2.4 |
| all addresses first, then all loads; a search of eight-byte words with no branch | 1.4 |
| filters in arenas of huge pages, in place of one mapping each | 0.9 |

At 500 million in 19 runs, prefetching each step then took it from about 2.7 to 2.1. What is left is 57 misses to memory. So the
aim of 1.6 µs a record for merges and look-up together is met only up to some ten million records. At 100 million it is about 2.3.

Fewer runs would cut the misses. Merging four at a time throughout, and not eight for the two smallest levels, should save three runs and cost one more pass: about even, so it was not built.

## Memory

Eight-bit fingerprints pass 0.39% a run, so only seven runs may have them: the six oldest and a base run. The rest have sixteen.

- **Wrong guess: the six oldest runs hold nearly everything.** In a flat-out fill, the smallest merge always went first, so large runs
  queued up, and the later ones were written with 16 bits. They kept those until their next merge: 1.8 bytes a record.
  Now the level that is furthest behind goes first. And a run that sinks among the oldest keeps only the low byte of each fingerprint,
  which is itself a filter. That second change alone took the same store to 1.46. A refilled store takes 1.37.
- **Beyond the limit,** every run without filters costs a read, whatever its size. So the oldest lose theirs, and two such runs are merged
  unless one is eight times the other.
- A filter is built in shards, because one for a whole table would keep a one-core node busy for 20 ms.

## Merges

A merge writes one table, saves the list of tables, and deletes the inputs that it has passed. The layout has a price: for each output
table it reads a slice of every group from every input. With 200 groups and nothing cached, merging a gigabyte took 54,000 reads of the disk.
Reading a group's whole section ahead, at its first slice, made that 12,000.

## Sums and a cut

The first plan was to store each group's digests in each table, so that a cut could subtract them. A set hash and a sketch are
14 kB, which is 2.8 MB a table with 200 groups. Every merge would hash every record again, and a vote that a newer run hides would
be counted twice. So the range is read once beforehand, at 0.47 µs a record, and the cut subtracts that. Closing a day has to read it
anyway, to give its count and digest. The sums are kept only in memory. The cut names also stay in the change log until that is pruned,
and the latest values in the write-ahead log until that is overwritten.

## Discarding a group

A discard writes only the list of tables. A table is rewritten once a quarter of it is dead, or sooner if the dead bytes exceed a quarter
of the free space. That still needs room for one table. Punching holes would need none. It was not built: it changes files that older
snapshots still read, and the simulated disks could not check it.

## The scrub

One snapshot of a group of 125 million records would be held for over an hour, and keep every table that is merged meanwhile. The scrub
takes a new snapshot for each 4 MiB. The group tells it of each write, and it corrects its running digest for the names that it has passed.

## Three real nodes: both aims were missed at first

At 100 million records a node, the aims were 0.7 of an empty cluster's rate and 1.5 times its p99. On a busy machine and without TLS, both seemed met:
53, 49 and 41 thousand decisions a second against 69, 66 and 61, and a p99 of 18, 17 and 23 ms against 16, 14 and 15.
**On a quiet machine the medians give 0.60 of the rate and 2.4 times the p99.**

These are all the runs there, in order, of `26443a13` with TLS. [The published figures](#the-figures-of-large-stores) have the method.
Stored names had 28 or 34 bytes, keys 16 and values 34, in 200 groups, and a node's directory took 11 GiB. Each empty cluster was new; the large one grew to 102 million.

| | start, s | the peak's p50; p99; p99 of reads, ms | flat out, a second | its p99, ms | its reads a new slot | runs afterwards | resident at most, MiB | start after kills, s |
|---|--:|---|--:|--:|--:|---|---|--:|
| empty | 0.11 | 1.0; 2.2; 1.6 | 96,585 | 71 | 0.0001 | 11, 12, 12 | 272, 270, 269 | 0.47 |
| large | 1.20 | 1.4; 5.5; 4.2 | 69,042 | 84 | 0.0255 | 23, 20, 19 | 416, 398, 402 | 0.85 |
| empty | 0.13 | 1.1; 2.9; 2.1 | 102,523 | 52 | 0.0001 | 13, 13, 12 | 253, 254, 278 | 0.49 |
| large | 0.69 | 1.6; 6.2; 4.4 | 51,417 | 136 | 0.0254 | 22, 13, 19 | 413, 401, 403 | 0.72 |
| empty | 0.14 | 1.0; 2.3; 1.6 | 106,104 | 54 | 0.0001 | 14, 13, 13 | 266, 275, 276 | 0.33 |
| large | 0.49 | 1.3; 3.8; 2.9 | 61,048 | 100 | 0.0255 | 22, 15, 21 | 403, 404, 397 | 0.80 |

Filters and indexes ended at 1.42 to 1.49 bytes a record. After each large run all three nodes were killed. Then 10,000 of the filled slots were read back,
and about 4,000 reads and late proposals checked the slots just decided. None was wrong or missed.

We took no profile, so the cause of the gap is open. Every run fell within the scrub that follows a start, which has 2 GiB to check in a large store and nothing in an empty one.
That is probably not all of it: minutes later, after [a refill](shipping-tables.md#on-a-quiet-machine), the p99 was still 4.7 ms.
Runs of 10 s are also too short to show the lasting cost of large merges, and the virtual machine's host may have cached the disk.

## Closing the gap

A profile of a large node flat out had 15% in the filters, 7% in reads after a filter's false yes, 5% in merges and 4% in the scrub. An empty node had 4% in the filters.
Each change below was added to the one above it, on 100 million records in twelve runs. These are single runs of 8 or 10 s on a machine with a load of 60 to 300.

| | reads a new slot | the peak's p99, ms | µs of a node for a decision | the same, in another series |
|---|--:|--:|--:|--:|
| an empty store | 0.0001 | 1.8 | 11.0 | 11.8, 10.7 |
| as it was | 0.025 | 5.9 | 17.7 | 18.1 |
| 16-bit filters for the newest 80 million records | 0.013 | 2.4 | 17.1 | 12.8 |
| one search for a slot's file in all runs | 0.012 | 3.0 | 17.3 | 12.7 |
| only checksums in the scrub after a start | 0.013 | 3.2 | 16.9 | 11.5 |

- **The tail was the reads.** With 2.5% of new slots at the disk, the p99 is a read. Each narrow run costs as many reads as any other, so narrowing a small one was a bad trade.
  Three runs of this store had been written with 8 bits. In a store that the new rule has filled, 0.4% of new slots are read. At billions of records most of the six oldest runs are narrow again.
- **The two series disagree on the rate,** so noise hides what each change gains there. The scrub's share of the profile fell from 4.0% to 2.4%.
- **Wrong guess: the search for each run's file,** a third of the filters' time, could be saved. With one search the filters still take 15%: the wait for memory has only moved.
  It is kept, since it replaces a shortcut that failed for names with several long prefixes.
- **Not built:** one Bloom filter in front of all the small runs. It would speed up an empty store as much, and is one more filter that must never be wrong.

[The published figures](#the-figures-of-large-stores) have the final runs, in which both aims are met. Those stores were filled anew, and had fewer runs than twelve, which is a part of the gain:
on the store of nine runs, the old build made 63,000 decisions a second against 67,000 and 71,000, with 0.016 reads a slot and a p99 of 2.6 ms.

## The figures of large stores

Records have a random name of 40 bytes, a key of 16 and a value of 34, in 200 groups. Times are of the processor, from one run on a busy
virtual machine (Intel Xeon), with the files in memory. They vary by a third, and with the number of runs at that moment.
The last two columns, and the figures after this table, are of release 0.2.0 on an AMD EPYC. Those columns are without the more exact filters.

    TMPDIR=/dev/shm go test ./internal/store -run - -bench LargeStore -benchtime 1x -timeout 1h -records 100000000

| records on the node | 1 million | 10 million | 100 million | 500 million | 2.5 billion |
|---|--:|--:|--:|--:|--:|
| | measured | measured | measured | measured | **extrapolated** |
| tables | 96 MB | 0.97 GB | 9.4 GB | 47 GB | 235 GB |
| filters and indexes, bytes a record | 3.15 | 3.15 | 1.60 | 1.52 | 1.4 |
| resident memory, at most | 250 MiB | 365 MiB | 617 MiB | 1,274 MiB | 4.3 GiB |
| runs at that moment | 7 | 6 | 8 | 19 | about 14 |
| adding a record, with all merges: µs | | 2.2 | 2.8 | 3.9 | 4.4 |
| the same: bytes of tables written | | 199 | 381 | 438 | 550 |
| a whole decision, over the next million: µs | 5.0 | 6.1 | 6.7 | 12.8 | 13 |
| looking up a new slot: µs | 0.8 | 1.2 | 1.4 | 4.4 | 4 |
| the same: reads | 0.001 | 0.001 | 0.005 | 0.012 | about 0.03 |
| looking up a stored slot: µs | 7 | 8 | 12 | 29 | 30 |
| from opening to having all filters | 0.1 s | 0.2 s | 0.2 s | 0.5 s | the time to read 3.5 GB |

Until a table's filter is loaded, it costs each new slot a read; the newest are loaded first.

With 100 million records **on a disk,** and nothing cached, all filters were loaded after 0.3 s, and a stored slot took 0.24 ms.

**Three real nodes** were given the same tables, straight into their stores. Each had one core to itself on a very busy virtual machine (AMD EPYC).
They used mutual TLS and shared one disk. Memory was not limited: their tables were dropped from the page cache every second.
After each start, with the first scrub running, came 8 s of `verdict bench peak` and 8 s of `flat-random`, through the Go client, with random names that fall
among the stored ones. An empty cluster ran in turn with the large one:

| | empty | 100 million, mostly merged | ratio of the medians | empty | 113 million in nine runs | ratio |
|---|---|---|--:|---|---|--:|
| flat out, thousand decisions a second | 103, 81, 93 | 90, 67, 71 | 0.76 | 82, 79 | 67, 71 | 0.86 |
| the peak's p99, ms | 2.6, 3.0, 2.8 | 2.1, 3.9, 3.0 | 1.1 | 2.6, 2.8 | 3.2, 3.0 | 1.1 |
| from a start to ready, s | 0.1 | 0.8 | | 0.15 | 1.0, 0.5 | |
| filters and indexes, MiB | 2 | 142 | | 1 | 176 | |
| resident memory of a node, at most, MiB | 308 | 430 | | 287 | 461 | |

Runs this short do not show the cost of the largest merges.

**A node that returns** to 100 million tiny records on four cores, in single runs with TLS:

    go test ./test -run - -bench Large -benchtime 1x -timeout 1h -large.records 100000000 -large.tiny

| it has missed | it fetches | in | |
|---|--:|--:|---|
| 4 million at random, which no change log names | 4.02 million | 29 s | `-large.cores 4`, on AMD EPYC |
| everything | 100.07 million | 38 s | `-large.rate 2000`, with all nodes on the same four cores of a Xeon |

Full records are refilled at 1.5 million a second or more, and at 0.3 million on one core. **With three nodes the p99 meanwhile rises two to four times.**

After a refill of 100 million records, during and after which nodes were killed, 20,000 random stored slots were read back, half of them from the refilled node alone. None was wrong.
