# What the store costs, empty and full

**Pebble stays, tuned for writes, behind a Bloom filter that spares a new slot its look-up.** That halved the cost of a
decision, and a store of 68 million slots has 1.07 times the p99 of an empty one. [Its log](the-cheapest-flush.md) is our own.

## An empty store

Flat out, the store was about 65% of a node's processor time. All figures are from one 32-core virtual machine with much
else running on it, so we compared processor time, and ran rivals side by side. Waits from it are given only in such
pairs.

    CGO_ENABLED=0 go test ./internal/store -run - -bench FlatOut -benchtime 2000000x -cpu 4
    CGO_ENABLED=0 go test ./internal/store -run - -bench FullStore -benchtime 1x -cpu 4 -records 5000000

### Result

| | µs of processor a decision, three runs |
|---|---|
| 1657df8 with its filter off, as after a restart | 39.5, 38.8, 39.5 |
| 1657df8 | 23.0, 25.1, 24.6 |
| f200353 and its successors | 11.2, 11.9, 11.8 |

About 0.9 µs of each is the benchmark's own. We wanted 8. Five nodes under
`verdict bench flat-out --go-client --slots 600000`, with two threads each, went from 34,300, 37,000 and 37,700
decisions a second before f200353 to 51,600, 58,000 and 68,300 with it.

With 5 million records: a restart takes 0.5 to 1.8 s, a copy to an empty store 15 s, an unpaced scrub 6 s, and the heap
is 163 MiB. A record takes 37 to 43 bytes beyond its name, key and value. It was 22 before compactions became lazier,
which is part of their price.

### Look-ups

Median µs in a store of 3 million records:

| | new slot | just written | cold |
|---|---|---|---|
| Pebble's Get | 11 | 1.2 | 12 |
| an iterator with `UseL6Filters` | 3.8 | 3.7 | 12 |
| that, behind a cache of each group's last writes | 4.2 | 0.14 | 13 |

Get ignores the last level's filters, so every new slot read a block. Iterators, though, open every level, and a node
that is being refilled has dozens: 165 s of processor for 5 million look-ups. A Bloom filter in memory, of a fixed 8
MiB, took that copy from 64 to 25 s. The first scrub after a restart fills it, since it reads every slot anyway and
proves that it missed none. Until then a new slot costs about 12 µs. Later [the filter was stored](#the-filter-is-stored).

### Pebble's options

µs a decision over 2 million, each a change from the first row:

| | |
|---|---|
| 8 MiB memtable, `L0CompactionThreshold` 4 | 22.1 |
| 8 MiB tables | 21.9 |
| no compression; 16 KiB blocks | 20.9; 20.9 |
| row blocks rather than columns | 19.6 |
| memtable of 16; 32 MiB | 17.2; 13.9 |
| threshold 16 | 13.4 |
| **16 MiB and threshold 16** | **11.6** |
| those, with row blocks and no compression | 10.5 |

Each flush spans all groups, so each compaction rewrites the level below, and what counts is how many flushes share one.
The price is cold reads (median 26 µs rather than 20) and space. A 32 MiB memtable cost 100 MiB more memory. Row blocks
were 9% faster and smaller too, but their format has no checksum on a table's footer, so we left them. Over 10 million
decisions the chosen options cost 16.4 µs.

**Not built: keeping fresh votes out of Pebble.** A vote is soon replaced by its decision, so it could live in memory
and in the commit's one journal key. A mock-up that never stored votes under their slots, and so bounds the gain, took
11.0, 9.7 and 10.0 µs against 11.6, 10.9 and 11.5, and 2 to 5% less elapsed time. That does not pay for a second place
in which every scan, copy and salvage must look for votes.

### Commits wait for Pebble

Once the store had [its own log](the-cheapest-flush.md), that idea needed no second place. A commit is durable in the log, so
Pebble can have it later. **Up to 24 commits, or 2 MiB, are applied as one batch,** in order of key and with only the last
write of each (`5c2e044`, `store/pending.go`). Every read first applies what it could miss, so scans, copies and digests know
nothing of it, and no format changed. The journal of change logs now empties at the same moment, so its entries seldom reach
Pebble at all. By our count a decision takes about half as much of a memtable, and memtables were halved to match.

Flat out, applying commits fell from 10% of a node's profile to 4%, the sorting included. With
[the cache as bytes](runtime-settings.md#what-the-tail-on-one-core-is-made-of), in turn:

| | `08e36e2` | `212bc50` or later |
|---|---|---|
| `flat-out --go-client` on 12 quiet cores, thousands a second | 61, 82, 84 | 70, 91, 84 |
| on 11 cores of a busy machine | 58, 68, 57, 49 | 67, 71, 62, 57 |
| `BenchmarkFlatOut` on a busy machine, µs | 13.9, 18.5, 14.8 | 14.6, 12.9, 13.6 |

That is about a tenth, and near the noise. The first version applied 128 commits at once. At the peak that held a node's one
core for a millisecond twelve times a second, and it showed: the p99 was 5.9, 8.5 and 7.4 ms, against 5.1, 4.9 and 5.6 with 24.

**Wrong guess:** that every read was the only thing to look at Pebble. The compaction that follows a discarded group ran before
the deletion had arrived, and freed nothing. A review found it.

### The tail

**Zeroed logs.** Pebble recycles logs only once it has filled a few; until then each sync also grows a file. Writing
zeros ahead took the median commit from 291, 191, 214 and 396 µs to 230, 140, 163 and 331, alternating commit by commit
on ext4 without a journal. Pebble's log has since been [replaced](the-cheapest-flush.md).

**One core.** Go lets a flush or a compaction run for 10 ms at a time. With one thread they now sleep after each 16 KiB,
unless commits are large. Proposal waits in ms on the peak workload, five nodes of one thread each, data in memory:

| | p99 | p99.9 | worst second's p99 |
|---|---|---|---|
| without | 11.1, 13.5 | 49, 51 | 53, 86 |
| with | 10.1, 11.7 | 16, 25 | 17, 37 |

## A full store

On [fifty machines](fifty-machines.md) a full store had decided 272,000 slots a second, against 640,000 when empty. Its
worst node took 126 bytes a record, and after the fill some nodes lacked records for 150 s. We looked into all three (the last is told under
[copying](copying-what-was-missed.md#one-voter-lagged-and-all-five-copied)) on one tenth of that cluster: five machines of two cores with 20 groups (`verdict init --groups 20`), filled with 5 million
slots. Runs are single, and the machines slowed by a third within the half hour, so only neighbouring figures compare.

### The missing throughput was a restart

`verdict bench flat-out --go-client --clients 2048 --duration 12s`, with a profile of one node:

| store | thousand decisions a second | compaction, % of the profile | look-ups |
|---|---|---|---|
| empty | 102 | 8 | 8 |
| 6 to 8 million records | 74, 78 | 25 | 10 |
| the same, after a restart | 36, 33 | 7, 10 | **52, 51** |
| 9 to 11 million, some 40 s after a restart, with `1a9f0c6` | 76, 72, 71 | | |

A Bloom filter in memory spares a new slot its look-up. The first scrub (the background check of all records) fills it.
That scrub read 1 MiB a second like every other, so for eight minutes after a restart each new slot was sought in every
level. The 272,000 had been measured a few minutes after all fifty had restarted. A group that the filter lacks is now
scrubbed 32 times as fast.

**Wrong guess:** that Pebble's own filters were missing its cache. A node that had not restarted hardly asks them. We
did not store the filter, since a kill would lose it anyway, and wrote no second scan for keys alone, since the scrub is
also what shows that none was missed. We [found a way to store it](#the-filter-is-stored) later.

The other quarter is compaction, and stays. Tables of 16 MiB did not help it (69 and 72), and let the disk in use swing
between 85 and 157 bytes a record during a flood. They were adopted for another reason, slow disks.

### Bytes

A change in the log takes about 70 bytes, and the log kept a quarter to three eighths as many changes as the group has
records. Beyond 8,192 it now keeps a twelfth. A group of 250,000 records at the peak can then follow the log after an
outage of some 11 minutes, where it was 35; after a longer one it scans. At rest, 8 to 9 million records had taken 94 to
99 bytes each in tables, and 5.9 million now took 86 to 90.

### A cache that was sized for five machines

Each group cached its last 128 writes, so that a decision finds its vote in memory. That suits 200 groups on a node.
Among fifty machines a node has 20, and as many slots in flight. The same total is now shared out among the groups that
there are (`0f5d527`). With 8,192 callers, the builds in turn: 77, 81 and 80 thousand a second before, and 84, 88 and 82
after.

### The filter is stored

Under TLS at the peak, refilling the filter took [over a third of a node](batching.md#where-it-goes) for 15 s after a start.
We had decided not to store it, since a kill loses it and it is 8 MiB. But the filter needs only a four-byte
fingerprint of each name. So with each sketch a group now stores a *roll* of those that are new, and the change log has
the rest (`0b5c0d7`). A filter that lacked a slot would lose a vote, so rolls are trusted only if they form a chain up
to the sketch and add up to the group's count. Otherwise the scrub fills the filter as before, and every scrub checks
it.

The quick first scrub was also what found rot after a start. Now the tables' checksums come first and quickly, which is
7% of the node for ten seconds, and with pauses (`6e0b71c`). To put the scrub off would have been simpler, and would
have left the look-ups. It was not built.

Three of five start on 2.5 million records, under load. These are seconds 5 to 11:

| rate | | user time, % of a core | busy + steal | proposal p99, ms |
|---|---|---|---|---|
| 4,200 | `6a7f34e` | 59 | 75 + 6 | 323 |
| | with rolls (`87d3ed6`) | 44 | 69 + 5 | 123 |
| | and [two changes to batching](batching.md#writes-grow-dear-as-cores-run-short), as in `3459e92` | 41 | 65 + 2 | 70 |
| | | | | |
| 3,000 | `6a7f34e` | 49, 46 | 69 + 1, 66 + 0 | 30, 20 |
| | `84ba5b8` | 30, 31 | 55 + 0, 57 + 1 | 18, 30 |

Seconds 1 to 5 include the store's opening, and did not gain at the lower rate: 207 and 333 ms before, 372 and 885
after. That turned out to be [the moment at which the backlog ends](admission.md#the-first-seconds-after-a-start).
At the higher they had 2.7 s before and 1.8 after.

## Timing a full store against an empty one

The aim is that 50 million slots make a proposal's p99 at most 1.5 times that of an empty store, compactions included.
Our last figure was 1.8, and said little: the two were [taken 40 minutes apart](fifty-machines.md#the-second-visit), on
machines that were slowing down.

### The method

This section was committed before the fifty machines were started.

A second, empty cluster runs on other ports of the same machines and disks, and the two take turns. In every 58 s the
empty one gets the peak for 14 s and the full one for 40 s. **The one that waits is frozen** with SIGSTOP. So a
compaction or a scrub of the full store can neither finish unseen nor slow the empty one. A cluster wakes 1.5 s before
its load, and is frozen 0.5 s after it.

Thirty turns make the 20 minutes. The page cache is dropped first. In the full store's turns alone, another machine
makes 600 reads and late proposals a second on the oldest slots. One `verdict bench` for each cluster runs throughout,
both on one machine, with phases of rate 0 between the turns.

**The result is the ratio of the two p99s that they print,** over all proposals of the first run. No turn is left out,
and there is no second try.

| also considered | why not |
|---|---|
| both under load at once | They share every disturbance, which is the attraction. But the empty one would wait for the full one's compactions, and both would be slower than either alone. |
| turns with nothing frozen | The scrub, and the end of a compaction, would fall in the other's turn. |
| the empty store before and after | The hosts' speed changes within a minute. |

### Five machines first

Five machines with 20 groups and 5 million slots hold what each of the fifty holds, and 300 slots a second are their
share of the peak. These are all the runs, on `6a7f34e`, in five or six turns of a minute:

| | full: p50, ms | p99 | p99.9 | empty: p50 | p99 | p99.9 | ratio of p99s |
|---|---|---|---|---|---|---|---|
| with cold slots, asked for from the same load machine | 3.8 | 9.1 | 15 | 3.6 | 6.9 | 10 | 1.31 |
| without | 3.5 | 6.4 | 11 | 3.4 | 5.6 | 8.4 | 1.15 |
| ten times the load: each node compacted two or three times | 4.4 | 7.5 | 13 | 4.4 | 7.2 | 10 | 1.03 |
| straight after a restart of all five | 3.2 | 5.3 | 7.9 | 3.3 | 5.6 | 8.5 | 0.94 |

Waking leaves no trace: the first second of a turn is like any other. We had meant to mend the store's tail, found
little to mend, and changed nothing. A compaction doubles the p99 of its own few seconds. The first row's worst
stretches came while the host took a third of the load machine's time.

**Wrong guess:** that a spike of 10 to 25 ms, every 120 s and only in the full store's turns, was Go's periodic
collection of a larger heap. A trace showed collections of under 10 ms, at other times, and the spike kept its phase
through a restart of every node. It belongs to the machines or the rig, and with a cycle of 60 s it always struck the
same cluster. That is why the cycle is 58 s.

### Fifty machines

On `3629457` the p99 was **10.76 ms full and 10.06 empty, a ratio of 1.07**, over 5.0 and 1.7 million proposals. The
floods before it had brought the store to 68 million slots. Every node compacted, in three of its turns on average, and
wrote some 365 MiB of tables.

[The plot of the turns](earlier-designs-on-separate-machines.md#waits) shows what had misled us. Within the half hour the p99 of a turn's
median second ranged from 6 ms to 15 in each cluster, and followed the time that the hosts took, with a correlation of
about 0.95. The empty store's worst turn was 2.6 times its own best. Neither store met the aim of 10 ms over the whole
run. The full one's median second had 8.5.

Four more turns on `d0cc3f8` gave 10.4 ms full and 19.7 empty, which is no more a gain than 1.8 was a loss. One of the
empty store's turns was slow while the host took the load machine's time. So four turns are too few.

| `d0cc3f8`: slots stored | under load for | proposal p50, ms | p99 | p99.9 | longest | machines' CPU |
|---|---|---|---|---|---|---|
| 72 million | 160 s, in 4 turns | 3.9 | 10.4 | 17 | 35 | 20% |
| none | 56 s, between those | 4.2 | 19.7 | 29 | 73 | 18% |

## Wrong guesses

Two are told above: that Pebble's filters missed its cache, and that Go's collector made a spike. The third was that
[fewer keys in the change log](copying-what-was-missed.md#a-key-for-each-write-or-chunks) would be the largest gain.
