# Making the store cheap

> **Superseded in part.** Pebble's log has [been replaced](the-cheapest-flush.md), and the filter is
> [now stored](batching.md#the-filter-is-stored), so a restart no longer loses it.

Flat out, the store was about 65% of a node's processor time. All figures are from one 32-core virtual machine with much
else running on it, so we compared processor time, and ran rivals side by side. Waits from it are given only in such
pairs.

    CGO_ENABLED=0 go test ./internal/store -run - -bench FlatOut -benchtime 2000000x -cpu 4
    CGO_ENABLED=0 go test ./internal/store -run - -bench FullStore -benchtime 1x -cpu 4 -records 5000000

## Result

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

## Look-ups

Median µs in a store of 3 million records:

| | new slot | just written | cold |
|---|---|---|---|
| Pebble's Get | 11 | 1.2 | 12 |
| an iterator with `UseL6Filters` | 3.8 | 3.7 | 12 |
| that, behind a cache of each group's last writes | 4.2 | 0.14 | 13 |

Get ignores the last level's filters, so every new slot read a block. Iterators, though, open every level, and a node
that is being refilled has dozens: 165 s of processor for 5 million look-ups. A Bloom filter in memory, of a fixed 8
MiB, took that copy from 64 to 25 s. The first scrub after a restart fills it, since it reads every slot anyway and
proves that it missed none. Until then a new slot costs about 12 µs.

## Pebble's options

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

## The tail

**Zeroed logs.** Pebble recycles logs only once it has filled a few; until then each sync also grows a file. Writing
zeros ahead took the median commit from 291, 191, 214 and 396 µs to 230, 140, 163 and 331, alternating commit by commit
on ext4 without a journal. Pebble's log has since been [replaced](the-cheapest-flush.md).

**One core.** Go lets a flush or a compaction run for 10 ms at a time. With one thread they now sleep after each 16 KiB,
unless commits are large. Proposal waits in ms on the peak workload, five nodes of one thread each, data in memory:

| | p99 | p99.9 | worst second's p99 |
|---|---|---|---|
| without | 11.1, 13.5 | 49, 51 | 53, 86 |
| with | 10.1, 11.7 | 16, 25 | 17, 37 |

## Wrong guesses

That fewer keys in the change log would be the largest gain; [that entry](store-change-log.md) has the figures. No other
was recorded.
