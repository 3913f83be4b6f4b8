# A cold start on a slow disk

After all five machines lost power, with disks capped at 200 operations a second,
[callers waited about 10 s](fault-testing.md), even when the nodes voted at once. The promise is seven. We suspected
cold reads, the scrub that starts after 3 s, compaction, and repair.

Five machines of two cores under that cap ran `verdict chaos --endpoints ... --rate 3000`, and lost power together. A
probe made ten proposals a second, and asked again until each was answered. On the nodes we sampled `/proc/diskstats`
and the goroutines each second.

**It was cold reads.** For six seconds after the store had opened, the disk did exactly 200 reads a second, of about 8
KiB. The goroutines that waited for them were looking up slots, for a vote or for a page of a copy, with their group
locked and their peer's other messages behind them. A reboot empties the system's cache, and Pebble fetches one block at
a time and tells the kernel not to read ahead. Neither the scrub nor a compaction was in the samples that we read. A
compaction was to blame [another time](coming-back.md).

The same disk gives over 100 MiB a second in large reads. So a start now reads the newest 512 MiB of tables, a mebibyte
at a time, beside its other work (`store/database.go`). After a plain restart they are in the cache already.

Seconds from the start of the processes, one run each:

| build | slots | marks | enough stores are open | all that waited is answered |
|---|---|---|---|---|
| b3207e3 | 1.1 million | kept | 2.8 (one node's) | 9.2 |
| with [sketches](sketches.md) | 1.2 million | kept | 7.3 (one node's) | 8.1 |
| and reading ahead; only four nodes came back | 1.6 million | kept | 4.0 | 5.7 |
| 44c24b6 | 5.2 million | lost | 5.0 | 13.6 |
| ca61579: sketches and reading ahead | 5.3 million | lost | 4.8 | 6.8 |

In the last run the disk was done after 7 s, and then read next to nothing. Before, it was still at 20 to 60 reads a
second half a minute later. None of that run's 592,888 decisions was lost.

The second row is a cost of sketches that we had feared: loading them takes about a thousand small reads. Reading ahead
hides it.

**Not measured:** a store well beyond 512 MiB, whose oldest tables stay cold, and a disk that is short of bytes rather
than of operations. Reads of old slots there cost what the disk charges.

## Wrong guesses

- *The scrub, a compaction or repair is to blame.* Those were three of our four suspects. The samples showed the fourth.
