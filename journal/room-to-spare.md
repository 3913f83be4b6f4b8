# Room to spare

## The problem

Under the audit's load (TLS, and 11,000 calls a second by HTTP, gRPC, batches and the Go client) five two-core machines
were 60 to 80% busy with no fault, and three that returned had nothing left for a backlog. We set out to take a third
off that, and to raise what three of five can carry. **Neither aim was met.** A node's process does take a quarter less
after a start, and waits are shorter on a machine that is nearly full.

All runs are of `verdict-audit record` against five such virtual machines, 21 s a run, with two nodes killed half way.
"Busy" is the mean share of a whole machine, and "steal" what its host took. These machines were quicker than the
audit's, so higher rates stand in for slower ones. Their speed drifted by the minute: only runs in one table were made
in turn.

## Where it goes

At `6a7f34e`, for each decision, on one node. The peak is 3,000 a second.

| | five up | three up |
|---|---|---|
| busy | 51% | 61% |
| of that: the node, the network's tunnel, the kernel's threads for the disk | 50, 30, 18% | 54, 28, 16% |
| the node's user and system time, µs | 70, 70 | 103, 80 |
| packets in and out | 3.8 | 4.0 |
| calls to read and to write | 3.2, 2.1 | 3.3, 2.1 |
| flushes | 0.2 | 0.2 |
| switches of thread, on the whole machine | 18 | 18 |
| allocations | 38 | 52 |
| of the node's time: the store's commit, sockets, Go's scheduler | 19, 22, 16% | 19, 18, 17% |
| likewise: look-ups, growing stacks | 3, 2% | 4, 3% |

The collector ran once in ten seconds. Futexes were 8% of the node's time and timers under 2%; we did not count either.
The profile is flat. Three things were not:

- **Such a machine is full at 73% busy.** Its host's work on each packet, flush and wake-up counts against its two
  cores. From about 65% the host stalls it, and that sets the p99.
- **For over 15 s after a start on 2.5 million records, over a third of the node's time went on its filter.** The scrub
  that refilled it took 25%, and look-ups of new slots meanwhile 7 to 16%. The scrub began after 3 s, just as answers
  fall due.
- **The ceiling of three nodes is about 7,000 a second, and it is a cliff.** Once waits grow, callers' pools dial over
  1,000 connections a second at each node.

## The filter is stored

We had [decided not to](a-full-store.md), since a kill loses it and it is 8 MiB. But the filter needs only a four-byte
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
| | and the two changes below, as in `3459e92` | 41 | 65 + 2 | 70 |
| | | | | |
| 3,000 | `6a7f34e` | 49, 46 | 69 + 1, 66 + 0 | 30, 20 |
| | `84ba5b8` | 30, 31 | 55 + 0, 57 + 1 | 18, 30 |

Seconds 1 to 5 include the store's opening, and did not gain at the lower rate: 207 and 333 ms before, 372 and 885
after. That turned out to be [the moment at which the backlog ends](shedding-sooner.md#the-first-seconds-after-a-start).
At the higher they had 2.7 s before and 1.8 after.

## Writes grow dear as cores run short

The [budget of writes](packets-on-small-machines.md) was again the only large lever. One run each, with five up:

| writes a second | at 3,000: busy | p99 | at 5,000: busy | p99 |
|---|---|---|---|---|
| 7,500, as it was | 51, 53 | 12, 11 | 65 | 36 |
| 3,000 | 47 | 14 | | |
| 1,500 | 44 | 21 | | |
| 1,000 | | | 51 | 22 |
| 7,500, with two threads for four | 53 | 13 | 67 | 43 |
| with huge pages | | | 65 | 27 |
| with `SCHED_BATCH` | | | 67 | 58 |
| one thread, and so 1,500 | 40 | 21; collapsed with three up | | |

So a small budget lengthens waits on a machine with room, and shortens them on one without. It did shrink already once
64 calls queued, but by then the host has been stalling the machine for some time. Now it also shrinks while less than
0.6 of a core is idle, by the kernel's account (`node/turn/budget.go`). The process's own time would miss half of the
cost. Light traffic is exempt, since the machine may be busy with something else, and so are writes that carry 16
messages already, which leaves a flood its speed.

| five up | without: busy + steal | p99 | with | p99 |
|---|---|---|---|---|
| 3,000 (`6a7f34e` against `84ba5b8`) | 53 + 0, 54 + 0 | 10.4, 10.7 | 52 + 0, 49 + 0 | 10.5, 10.1 |
| 7,000 (with and without the two changes) | 69 + 8, 69 + 9, 69 + 8, 68 + 5 | 75, 138, 76, 41 | 67 + 3, 67 + 1, 66 + 1, 64 + 0 | 49, 24, 35, 20 |

With three up those runs had 25 and 16 ms without, and 22 and 18 with. At 7,000 the p99 passed a second in three runs of
four without, and two of four with: the machines' speed decided that, and not the build.

Five nodes and the load on shared cores, `verdict bench`, three runs in turn:

| | `cbfe339` | `3459e92` |
|---|---|---|
| `peak` on 12 cores, p99 | 2.7, 2.6, 2.7 | 2.5, 3.0, 2.7 |
| on 4 | 15, 11, 21 | 7.5, 14, 11 |
| on 2 | 103, 76, 73 | 50, 28, **365** |
| `flat-out` through the Go client on 12, thousands a second | 81, 85, 77 | 82, 71, 75 |
| 64 callers on 4 | 13.5, 13.7, 12.4 | 15.2, 12.8, 11.8 |

Five more pairs on 4 cores gave 113, 19, 18, 8.2 and 8.7 ms for `6a7f34e`, and 13, 39, 8.6, 9.0 and 16 for `d0cc3f8`,
which shows nothing.

Tried and dropped:

- **Keeping 0.8 of a core idle.** It acted on healthy machines too, and took their p99 from 11 ms to 14.
- **Letting messages wait up to 4 ms for a flush while writes are dear** (`3459e92`, removed by `84ba5b8`). It saved
  five points of a machine at 3,000 and 5,000. But with five up at 8,000, four runs of four refused calls, and none of
  four did without either change. We suspect that a flusher which waits for a processor looks idle, so that the messages
  are put off again and again. Nothing isolated that.
- **Holding for 16 ms in an overload.** One run could not be told from the others.

**Goroutines of look-ups and gRPC calls are kept** (`4e87b7a`), with the stacks that they have grown. That took growing
stacks from 3% of the node to under 1, which only a profile shows.

## Wrong guesses

- *"The heap is small, so the collector must run all the time."* It runs once in ten seconds.
- *"A fifth of the writes will save a third."* It saves a sixth. What is left goes by the call, and each plain HTTP call
  has two packets of its own.
- *"Three nodes cannot carry the peak."* Warm, they carry twice that. It was the first seconds.
- *"Huge pages will pay on a virtual machine."* Page faults fell from 1,600 a second to 70, and nothing else moved.

Not built: one loop that polls all sockets. It could save most of the scheduler's 16%, but that is 5% on a full machine,
where it is needed.
