# Comparing ranges of names

**A replica whose cursor has left its source's change log sends the hashes of its own next records with each pull, and gets only the others.**
Both stores are read once, in order.

## The problem

[A sketch of each group](copying-what-was-missed.md) finds up to 350 differences, and the change log covers more. At 2.5 billion records a node the log reaches back
about three hours. A node that had been away for longer was sent every record. In one trial it copied 3.7 million in 26 s, looked each up on its disk, and gained about 100.
That would have taken 4.7 hours, for every node of a zone at once.

## Options

Only the last was built. The others were counted on paper.

| | why not, or why |
|---|---|
| Bisect ranges by their hashes | Whoever has left the log has missed one record in 24 or more. With random names, two ranges of 24 in three then differ. To send at most three records for each missed one, it would have to go down to ranges of three, and read the store again at each level. |
| Keep a tree of hashes, so that equal ranges need no read | Hardly any range is equal, for the same reason. Every write would pay for it. |
| Send a hash of every record | It is exact, but 8 bytes a record are 20 GB, however little was missed. |
| Send the source's runs of tables that are newer than the cursor | The time would follow what was missed, until a large merge has swallowed those runs. A replica without a cursor gains nothing. Safety would rest on a new field of the manifest, through every merge and erasure. |
| Send the records whose proposals are newer than the cursor | The source still has to read everything. A promise has no time, and an imported decision has an old one, so a comparison would still have to follow. |
| **A sketch of each range, made as the scan goes** | It costs 64 to 130 bytes for each difference, and 1 KB for a range without any. Nothing is stored, and the core, the cursors and the messages stay as they are. |

A range has up to 32,768 records or 2 MiB. The caller sizes the next by the last, so that its differences fill three quarters of a page. A sketch that cannot be decoded
costs a round trip, and the next range is an eighth as long. From 512 records down the hashes are simply listed, which never fails. That is how a scan crosses a long stretch of missed names.

The range travels in front of the pull's summary, which only a store looks into. A source of 0.3.0 is sent none, and would take it for the summary of an empty disk. With that release at either end, the copy is a plain scan.

## Why it is safe to leave a record out

The core asks one thing of `Disk.Changes`: whoever is given a cursor holds the records that it stands for. A plain scan keeps that by sending every record of a snapshot, up to the cursor's name.
This scan sends the same, less the records whose hashes the caller has shown. The hash covers the name and the whole record, so a promise, a vote and a decision all differ. To merge a record that one holds changes nothing.
So the replica ends up just as it would have.

| meanwhile | why nothing is lost |
|---|---|
| The caller writes | Its records only grow, so it still holds all that it showed. |
| The source writes | It hashes and sends from one snapshot, which is no older than the cursor's place in its log. What follows that place is sent after the scan, as before. |
| Either retires a span | A record that the caller hides is sent, and ignored. One that the source hides is covered by the markers, which go with every page as before. |
| The caller restarts, or is put back | A range is kept only in the memory of its replica, and a page reaches only the boot that asked. The cursor is flushed with its page, so the scan goes on from there. |
| The source restarts, or is put back | It keeps no state for the comparison. It honours the cursor as before, or begins again. It uses a range only if that begins at the very name at which its scan goes on. |
| A message is lost, late or doubled | A page counts only if it follows the present cursor. |

**A false match** is too unlikely to matter. A hash is 128 bits of SHA-256, with a salt of 128 bits that is drawn for each range. So no client can choose records that collide or cancel, and the [set hash](bugs/colliding-digests.md) is not needed here.
In a list, a record is wrongly left out once in 2^119. A sketch must decode to the last cell, and every hash that it names for the source must be one of the source's records. That leaves two ways to be wrong.
Some differences may add up to zero in all their cells, at 2^-128 for each set that shares its cells. Or three or more may pass for one record of the caller. They must then share all four cells with each other and with their sum, and match a check of 48 bits.
The narrowest sketch is the worst case: some 5,000 such triples among 32 differences, at 2^-36 × 2^-48 each, or about 2^-72 for a range. A node of 2.5 billion records has under 2^20 ranges.

## The time

The time follows the store's size, but the log's length ties that to what was missed. The log keeps a change for every twelve records, and a decision is two changes.
So a replica that has left it reads at most 24 records for each that it missed. Only one whose sources have lost their logs reads more. A scan also ends as soon as the two groups' sums agree.

The reads take [turns](shipping-tables.md#using-the-cores-that-callers-leave) with refills, at both ends. A source that many nodes compare with gives them all the same share of its cores, so a zone that returns is slower, and its callers are not.

## Results

`BenchmarkLarge` in `test/` has three nodes with TLS and 20 groups. It writes the missed records straight into two nodes' tables, so no log names them.
The node also misses two seconds of load. These are single runs with `-large.tiny -large.rate 2000`, in which the nodes and the load shared four cores of a busy machine.
So the times say little. Each count includes those 4,000 decisions, and the bytes are those of copying, in both directions.

| missed | of | adjacent: fetched; MB; s | scattered: fetched; MB; s |
|--:|--:|--:|--:|
| 100 | 10 million | 4,735; 4.9; 1.2 | 4,733; 7.9; 2.8 |
| 10,000 | 10 million | 14,139; 13; 2.8 | 14,188; 9.7; 3.9 |
| 400,000 | 10 million | 404,235; 18; 5.1 | 404,143; 41; 6.5 |
| 100,000, and rebooted | 10 million | | 104,985; 12; 4.5 |
| 100 | 100 million | 4,583; 24; 8.7 | 4,703; 58; 25 |
| 100,000 | 100 million | 104,441; 13; 17 | 104,470; 28; 32 |
| 4 million | 100 million | 4,004,458; 152; 55 | 4,004,512; 378; 63 |
| 1 million, and rebooted | 100 million | | 1,012,677; 99; 41 |

**The records follow what was missed, but the bytes also follow the store,** at 0.1 to 0.6 for each record held. They are highest when fewer than 350 records of a group are missing, since each pull then carries the group's widest sketch too.

On a quiet machine (AMD EPYC), with four cores for each node, 100 million tiny records and 10,000 decisions a second, in single runs:

| missed, scattered | s | the p99 while the node is away; during; afterwards, ms |
|---|--:|---|
| 100 | 17 | 4.0; 4.1; 4.5 |
| 1 million, and rebooted | 13 | 8.8; 6.5; 2.7 |
| 4 million | 29 | 3.5; 6.5; 1.7 |

So a node compares about 6 million records a second, and takes in 140,000. At 2.5 billion records and three hours missed, that would be some twelve minutes, or the time that its disk needs to read it all. We did not measure that size, nor tables that were not in the page cache.
**A node that takes in so many does raise the p99,** about four times. With three of its cores for ranges in place of two it was no quicker, and the p99 was 12 to 18 ms in place of 7 to 9.

**A wrong guess:** that a scan only begins when something is missing. A refilled replica counts its shipped decisions as [ripe](comparing-under-load.md) at once. For two seconds its sources therefore seemed to lack some, and scanned it.
Their ranges took most of the refill's turns, after each eight groups. A voter now puts such a scan off for four seconds, which took a refill of 20 million records from 18.0 s to 11.6.

## A scan that never ended on slow disks

The first build learned the next range's length only from a page that came in time. With 250 ms for each read, the page came after the pull had been given up, while the caller was reading the same range again.
So a range with too many differences was sent for ever. On the simulated clock a node copied nothing in two minutes, and it now ends in 21 s. Three things changed.

- A late page sizes the next range too, and a range that it has outdated is read again. To shorten the range at each timeout would have slowed every scan of a source that is merely late.
- A source compares a repeated pull once. Each second of delay used to add the same work to its queue again.
- A turn that has not paused for 5 ms lends its core, to eight more at most. On a busy node, one read that hung had held up every range and every shipment.

A shipment that met held records used to note only the first. From a source of 0.3.0, which is sent no ranges, each page then began another shipment and waited for a flush. It now reads a range ahead.

## Tests

The simulator has a round in which a node is away, the others lose their change logs, and a fault strikes either end during the comparison. It finds three planted bugs:
a hash of the name alone, a full page that moves the cursor to the range's end, and an undecoded sketch that passes for equal. The checker sees none of this, since its disks send no summary.
