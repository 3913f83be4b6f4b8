# What a full store costs

> **Superseded in part.** The filter is [now stored](batching.md#the-filter-is-stored), and needs no quick scrub
> after a restart. [A later entry](full-against-empty.md) times a full store against an empty one.

On [fifty machines](fifty-machines.md) a full store had decided 272,000 slots a second, against 640,000 when empty. Its
worst node took 126 bytes a record, and after the fill some nodes lacked records for 150 s. We looked into all three on
one tenth of that cluster: five machines of two cores with 20 groups (`verdict init --groups 20`), filled with 5 million
slots. Runs are single, and the machines slowed by a third within the half hour, so only neighbouring figures compare.

## The missing throughput was a restart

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
also what shows that none was missed. We [found a way to store it](batching.md#the-filter-is-stored) later.

The other quarter is compaction, and stays. Tables of 16 MiB did not help it (69 and 72), and let the disk in use swing
between 85 and 157 bytes a record during a flood. They were adopted for another reason, slow disks.

## One voter lagged, and all five copied

A flood outruns the slowest node, which loses some messages, and then differs from the others by more than a
[sketch](sketches.md) tells. It has to scan them. But they differ from it just as much, so each of them scanned it too,
found nothing, and took from it the time that it needed. A page now says if its source holds far fewer records than the
caller, and a voter then leaves that source alone until it has caught up (`4bd3315`). Whoever holds less never waits, so
two cannot wait for each other. A replica that is catching up copies as before; the hint only sets a pace.

| | the slow node lacked | it copied | each of the others copied | five copies after |
|---|---|---|---|---|
| before | 287,000 of 6.2 million | 9.2 million | 8.6 to 9.6 million | over 130 s from the last flood |
| after, with the lag made by four freezes | 286,000 of 5 million | 5.6 million | 0.08 to 0.15 million | 50 s |

The first row had two more floods of 12 s in between, so its time is the weaker figure. Three times the budget for scans
changed nothing (50 s): the burst already covers four million records.

It is still a scan of everything to find a twentieth, and on five machines at the full peak it shows: the p99 was 18 ms
meanwhile, against 7. Sketches of ranges, made as the scan goes, would send only what is missing. They would need the
caller to read its disk for a summary, which it now makes from memory, and were not built.

## Bytes

A change in the log takes about 70 bytes, and the log kept a quarter to three eighths as many changes as the group has
records. Beyond 8,192 it now keeps a twelfth. A group of 250,000 records at the peak can then follow the log after an
outage of some 11 minutes, where it was 35; after a longer one it scans. At rest, 8 to 9 million records had taken 94 to
99 bytes each in tables, and 5.9 million now took 86 to 90.

## A cache that was sized for five machines

Each group cached its last 128 writes, so that a decision finds its vote in memory. That suits 200 groups on a node.
Among fifty machines a node has 20, and as many slots in flight. The same total is now shared out among the groups that
there are (`0f5d527`). With 8,192 callers, the builds in turn: 77, 81 and 80 thousand a second before, and 84, 88 and 82
after.

## Lost packets: measured, and left

The Go client and a forwarding node ask another replica within milliseconds, and a link between nodes is dialled anew
after a second. Only the reply to a plain HTTP request must wait for TCP, whose retransmissions come after 0.2, 0.4,
0.8, 1.7 and 3.3 s. We tried `TCP_THIN_LINEAR_TIMEOUTS` on a socket whose peer dropped everything for a while:

| all is lost for, s | 0.5 | 0.9 | 1.3 | 1.7 |
|---|---|---|---|---|
| the reply takes | 0.84 | 1.67 | 1.67 | 3.33 |
| with the option, under CUBIC | 0.62 | 1.05 | 1.47 | 2.11 |

Under BBR, which our machines use, it changed nothing. In none of these cases does it bring a reply within the promised
2 s that was not already, so we left it out.
