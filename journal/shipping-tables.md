# Refilling a node by shipped tables

**A replica that lacks very much gets its source's records as sorted tables, over one stream with credit for each pair of nodes.**

## The problem

A wiped node with two cores and no load took 276 s for 31 million records. Each went through the core, the log and the compactions, at 17 µs and 940 bytes
written. At that rate a billion take hours, and a group has one copy fewer meanwhile.

The pace of copying was a set of rules that had each mended one bug: a race between two sources, a count of returns to a source, two budgets for waste, a gauge of floods,
three timeouts and a poll of every seat that did not vote. [One bug](bugs/catch-up-stays-with-a-slow-source.md) was still open.

## What is shipped

| | why not, or why |
|---|---|
| The source's files as they are | A file holds many groups, and records that newer files hide. The receiver must hash each record anyway. |
| A table as part of a page, written by the replica's flush | The core would not change much, but every vote of the node would wait for megabytes. |
| Tables beneath whatever the replica holds, with a look-up for each record | Not built. A record that arrives between the look-up and the commit hides the shipped one. |
| **The scan of a copy, with its records left encoded, into an empty range** | The cursor is that of any scan. So a shipment needs no state of its own to go on after a restart, and pages can take over from it at any point. |

The receiver checks each piece's checksum, group, place and order, decodes each record, and builds the table, its filter and its digests itself. A table and its
digests become visible in one commit. The cursor follows in the next flush. After a crash between the two, that table's range comes again as pages.

**The rule is in `replica/ingest.go`.** The checker's setting `tables` turns every page into a table where the rule allows it, and overwrites. It finds all three planted
bugs. The table there carries no epoch, as in the product.

One decision that a wiped replica is told of would make the rest of its names no empty range. So it drops decisions while it expects tables, and finds them in the source's
change log. That is only a lost message, and is not in the core.

Two races are outside the core, and were seen on paper. A look-up that began before a table would say that its slot is new, so the replica stays silent until all such have ended.
And a new replica must not start on a disk while its predecessor's table is being ingested.

## The stream

Each fetch spends a credit of the stream from its node, and the answer returns it. Credit grows with prompt pages and shrinks with late ones. A group chooses its source anew for each
page, by one ordered list of reasons. A replica tells the others when it starts or changes, which replaces the polls.

We meant the source to push pages, and to have no timeout at all. Neither was built. With many groups the credit already keeps several pages in flight, and a push would have had the
source make up pulls that the checker never saw. One timeout stays, since a store that closes drops its pulls without breaking a link. A node of one replica still gets one
piece of 256 KiB for each round trip.

## Results

Three nodes of one core each, with TLS, 200 groups, data in memory and 30 million slots from `verdict bench fill`. One node was wiped, and the peak ran at all three.
These are single runs on a shared machine, whose load changed between them.

| | refill | records a second | the peak's p99 before; during, ms |
|---|--:|--:|---|
| by pages (`d01b7dfa`, two cores, no load) | 276 s | 113,000 | |
| tables, yielding the processor | 34 s | 880,000 | 8; 45, for reads |
| **and resting for 75% of the time worked** | 54 s | 555,000 | 30; 44 |
| the same, again | 55 s | 540,000 | 19; 49 |

On five nodes with 7 million slots, the p99 went from 37 ms to 52 and 55, from 23 to 30 and 38, and at the machine's quietest from 10 to 28 and 37. Without any refill it ranged from 10 to 37.
**So we have not shown that it at most doubles,** which was the aim. Building the filters one at a time, like the tables, then lowered it in two pairs of two: from 52 to 42, and from 39 to 26.

The receiver spent 1.1 to 1.5 µs on a record, with its callers' share, and 270 MB of memory. Killed after 10.8 million records, it fetched 19.2 million more.
With two groups on five nodes flat out, at 28,000 decisions a second, a wiped node voted after 8 s, and the others copied under 200 records.

Behind a link of 20 Mbit/s, 61 MB of values took 32 s and 73 MB on the wire. The link alone needs 25 s.

## On a quiet machine

**The aim of 500,000 records a second is met. The aim that the p99 at most doubles is missed: it rises four to five times.**

One of [three nodes with 102 million records each](sorted-runs.md#the-figures-of-large-stores) was wiped, once, at `26443a13`. They had one core each, TLS and one shared disk,
and their tables were dropped from the cache every second. The node was ready after 158.3 s and 102,272,005 records: 646,000 a second, in at most 423 MiB.
An earlier refill of 100 million, on the busy machine with no load and no TLS, had taken 177 s.

The peak ran at all three nodes, with random names, in runs of 10 s that took turns between two clients. These are all the runs, in ms:

| | before | during | after |
|---|---|---|---|
| Go client, p50 | 1.3, 1.5 | 3.8, 5.6, 3.4, 3.8, 3.3, 3.2, 4.2, 3.8 | 1.3 |
| **its p99** | 3.2, 3.9 | 16.4, 30.0, 18.0, 18.2, 16.6, 16.3, 17.7, 19.1 | 4.7 |
| its p99 of reads | 2.4, 2.9 | 10.2, 17.7, 10.5, 10.7, 9.8, 9.6, 11.2, 12.6 | 3.1 |
| Go's stock HTTP/2, p50 | 2.0, 2.3 | 6.4, 4.3, 6.1, 7.7, 5.8, 4.0, 5.1, 4.4 | 1.8 |
| **its p99** | 5.6, 6.8 | 23.6, 19.7, 27.5, 30.8, 27.1, 16.0, 22.0, 20.1 | 5.6 |
| its p99 of reads | 3.7, 4.2 | 13.1, 10.6, 16.1, 19.6, 16.6, 9.6, 14.1, 13.2 | 3.5 |

No request was missed, late or wrong, and all three nodes ended with the same count. After all were killed and started, 10,000 random stored slots were read back,
and 10,000 more from the refilled node with both other nodes down. All were right.

With three nodes, a decision during a refill needs both sources, and here they also shared the receiver's disk. Five nodes on disks of their own may do better.
We did not measure that, nor what a node that is merely down costs.

## Wrong guesses

- **That to yield the processor is enough.** Go looks at its sockets when it has nothing to run, so a shipment now sleeps for a share of its time.
- **That only scans have a progress to compare.** On a slow link a copy tried a second source, found it as slow, and stayed there: it followed that log from the start, and fetched
  6,300 records for 1,700. A cursor now says about how many changes are left.
- **That a failed shipment would be noticed.** The first build answered no request for a piece. Every refill fell back on pages, and only the test that counts them failed.
- A tenth of the receiver's time went on reading its own new tables, to learn that the second source's range was not empty. It now remembers the last name.

## Garbage was most of the processor's tail

With all files in memory, the p99 was 1.0 ms before a refill, 1.6 with the node merely down, and 8 to 15 during it. Each piece was copied into three new buffers at its source and two at its receiver,
since it was just larger than what a link keeps. So every node collected garbage once a second, for 20 to 35 ms. These are single runs of 4 or 5 s, on three nodes of one core:

| files in memory | the peak's p99, ms | records a second |
|---|--:|--:|
| as it was | 7.9 | 797,000 |
| no collections | 5.0 | 771,000 |
| `sched_yield` every 64 records | 4.0 | 511,000 |
| pieces of 192 KiB in buffers that are used again, and a look at the rest owed every 64 records | 2.3 | 806,000 |
| that, and a raw `sched_yield` | 3.3 | 1,006,000 |
| **that, and `sched_yield` as an ordinary system call** | 2.4 | 830,000 |

The yield gains nothing there. With the sources' tables on a disk it took the p50 from 2.0 ms to 1.5, so it stays. Writing tables out every 256 KiB and not every 2 MiB took the p50 from 2.4 to 2.0; we chose 512.
The receiver now rests for 160% of the time that it works.

**On a disk the aim is still missed:** the p99 rises [2.5 to 4 times](sorted-runs.md#the-figures-of-large-stores). With the sources' first scrub running too and a rest of 130%, it went from 2.8 ms to 15.8.
In a trace, a source's commits were often slow at the disk. Other programs used that disk, and the p99 without any refill ranged from 2 to 20 ms, so we cannot say how much of the rest is ours.

All those runs had pieces of 192 KiB. Pieces have 256 KiB again, and a link keeps buffers that are large enough for them. The smaller pieces had changed the timing of a test, and so shown
a waste: after a restart, one table was fetched, refused and fetched again.

## A late page cost a whole table

A trace showed the cause. A page that had been taken for lost arrived during the next shipment, with 50 new slots that sorted before the table.
The table was refused, because the group's count had changed since the shipment began. No record was lost.
Going back to 256 KiB had only hidden this: it still happened at three of eleven speeds from 0.5 to 1.7 Mbit/s. At 1.5 Mbit/s, a replica that lacked 3,143 records copied 6,642, in 37 s.

The receiver now looks at each table's own range just before it ingests the table, and the count only has to stay the same from then on. That replica copies 3,449 records, in 19 s.
A late page that does reach into the range, or moves the same source's cursor, still costs the table.

## Using the cores that callers leave

Shipments wrote on 38% of one core, however many the node had. They now take turns, at the source too, and the node's callers decide how many go on at once (`copying/turns.go`).
We did not try threads of idle priority: one that is set aside holds Go's locks, and holds up a collection for the whole process.

These are runs of `BenchmarkLarge/wiped`, with three nodes and TLS. The time runs from the node's start until it is a full copy. On a quiet machine (AMD EPYC), with full records and cores of their own:

| | records | runs | million a second | p99 during; afterwards, ms |
|---|--:|--:|--:|---|
| four cores, 10,000 decisions a second: before, in memory | 8 million | 1 | 0.34 | 3.3; 3.4 |
| **two turns,** on one shared disk | 21 million | 3 | 1.46 to 1.53 | 4.3 to 4.8; 1.8 to 2.1 |
| three turns, likewise | 21 million | 3 | 1.78 to 1.81 | 5.1 to 5.9; 2.8 to 4.3 |
| one core, 3,000 a second, in memory: before | 4 million | 3 | 0.29 to 0.32 | 7.1 to 8.6; 3.5 to 5.0 |
| **resting for 160%** | 4 million | 6 | 0.30 to 0.34 | 2.0 to 2.7; 0.9 to 1.2 |
| resting for 300% | 4 million | 3 | 0.24 to 0.25 | 1.8 to 2.0; 0.9 to 1.1 |

The runs from before were disturbed, as their p99 afterwards shows, so they say nothing of a gain in the p99. All the others lost some seconds to [needless scans](comparing-ranges.md#results), which have since been mended.
After that we measured only on a busy machine, in memory, where all three nodes and 2,000 decisions a second shared four cores:

| | million a second | p99 while the node is away; during; afterwards, ms |
|---|--:|---|
| 20 million full records | 1.72 | 9.2; 4.5; 2.4 |
| 100 million tiny records | 2.64 | 3.1; 4.8; 0.7 |
| the same, beside other work | 1.53 | 13; 12; 12 |

**The aim of 2 million a second is met with tiny records, and not shown with full ones. The aim that the p99 at most doubles is missed:** on cores of their own it rose 1.9 to 2.9 times.
Much of that may be the absence itself, since with three nodes every decision then waits for both of the others. On one core the p99 was 1.9 to 2.2 ms while the node was merely away. We did not try five nodes.
