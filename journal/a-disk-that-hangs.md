# A disk that hangs

Twice a node with a bad disk stopped passing requests on, though the other four were well. In a long fault run one whose
table had been corrupted missed its heartbeats for 6 s and refused 1,620 requests late. In the audit one whose disk did
10 operations a second stalled for 2 s, and broke promise 4 for 1,809.

Flushes had always had a goroutine of their own. **Reads had not.** A replica looked its records up under its group's
lock, on the goroutine of whichever connection had brought the event. The fault runs never showed this, because their
bad disk could hang only writes.

## Making it happen

The bad disk now hangs and slows reads too. Each of three new schedules first restarts a node, so that its records are
in files.

| `verdict chaos` | the fault | before: promise 4 broken | answered or refused late | after `a8a19a6` |
|---|---|--:|--:|--:|
| `hung-reads` | one node's reads hang for 14 s | 2,566 | 255 | 0 |
| `slow-reads` | two nodes' reads take 200 ms | 5,170 | 85 | 0 |
| `bad-blocks` | eight bytes change among blocks of 64 KiB | 8 | 18 | 0 |

`bad-blocks` shows the first case: late refusals, and peers that take the node for down. On a bad checksum Pebble tries
each flip of one bit in the first 40 KB of the block, which is 327,680 checksums of the whole block. Whoever waited for
that block then does the same in turn.

The second case did not come back as a breach. On five one-core machines at the peak, one of them at 10 operations a
second for 70 s, a fresh node had no trouble at all. One that had been restarted with 1.4 million records was caught in
the act, by a dump of its goroutines five times a second: a `pread` for another replica's *repair* under a group's lock,
and in three dumps within a second and a half, two to four goroutines behind a lock. No caller waited 0.9 s. That this
was also the audit's stall is likely, and not proved.

## Everything that could wait for the disk

| where | who waited | now |
|---|---|---|
| the look-up of a record, for a request, a vote or a decision | a client's connection, or a peer's with its heartbeats; then all who wanted the group's lock: refusals, timers, `/readyz`, the flusher | put aside, and read by one of 32 goroutines |
| making a page for another replica, and merging one | the same lock | put aside, for one of four |
| a timer or a reply for an open slot, whose record had left the cache | the timer, or a peer's connection | an open slot's record stays in memory |
| the log, which is often on the same disk | "peer is down" was written under the link's lock | a queue of 4,096 lines, and then they are dropped |
| closing a damaged store | `/readyz`, which said yes for a node with no replicas left; and Go clients, which were refused instead of passed on | the store counts as closed from the first moment, and its tables cannot be read after the first error |
| a look into the data directory at the start, to tell a restart; it came in the same day, and was found by reading | the whole node, before it listened | given up after 100 ms |
| replies to queries, held while a new epoch waits for its flush | nobody, but they grew without bound | dropped once that flush has taken 1.5 s |

Pebble's search cannot be switched off. It still takes a processor for about a second for each 64 KiB of the block, and
the damage is reported only after it. What is left besides is the program itself: a page of code that must come from a
hung disk stops its thread, and with the next collection all of them.

## The options

| | why not |
|---|---|
| Keep a copy of the status outside the lock | Refusals would be prompt, but the peer's connection would still hang in the read, and its heartbeats with it. |
| Read without the lock, on the same goroutine | The same. The goroutine matters as much as the lock. |
| Ask Pebble for only what it has cached | It has no such read. |
| A goroutine for each group | Every event would pay for a hand-over, and a hung read would still hold up its group. |
| **Give the replica only memory** | Chosen. |

Only the last was built. The core did not change. Its `Disk` may fail, and a failed read has no effect, so "not in
memory" is such a failure, and a place that was overlooked would lose a message and not a vote. The node asks first, and
puts the event aside if the answer is no (`node/lookup.go`).

The one new danger is a read that a flush overtakes, which would bring back an older record. So the slot is *pinned*
before the read begins, each flush that ends overwrites the pin, and the read counts only if none has. A page is made
blank under the lock, with the epoch of that moment, and filled later; records only grow, so it shows all that it must.

Ordinary fault runs seldom take this path, so a trial build forgot three records in four and delayed reads at random. It
broke no promise in 24 runs (seeds 7001 to 7024). With the overwriting of pins removed as well, two such runs never
ended, and the nodes reported 59 times that their records did not add up.

## What it costs

Five one-core machines, through the Go client, two rounds of each build in turn. The machines were noisy, and the rounds
differ more than the builds do. "Restarted" is the worst case: no slot is known to be new, so every first event for one
is put aside. That now lasts only seconds.

| | before | after |
|---|--:|--:|
| p99 at the peak, ms | 14.6, 19.3 | 12.2, 16.9 |
| most decisions a second | 39,800, 24,500 | 39,000, 29,700 |
| restarted: p99 at the peak, ms | 19.3, 33.6 | 26.5, 34.5 |
| restarted: most decisions a second | 23,600, 14,900 | 18,400, 15,400 |
| reads of cold slots a second | 89,300, 87,600 | 74,900, 80,900 |

So a cold read costs about a tenth more. On one busy machine, over four rounds, a decision at full speed took 87 to 95
µs of processor before and 95 to 102 after, and an empty node copied its records in 4.4 s instead of 6.

## Wrong guesses

- **The backlog of unflushed writes, or Pebble's own stalls, had stopped the node.** With writes hung for 57 s at the
  peak, far past the bound of the backlog, nothing is late.
- **A disk that is only short of operations hangs no reads, since what was written lately is cached.** The dumps above
  show one that does.
- **If all 32 readers are taken and a look-up has waited 250 ms, the disk is to blame.** Five machines never showed
  otherwise. On fifty, reading a full store back at full speed, the queue was for the processor, and at every replica
  alike. Each refusal sent its caller round them all, and 20,000 reads a second got through instead of 700,000. A queue
  is now turned away that soon only if the reads themselves are slow (`d301909`).
- **Votes that fall out of the cache before their decision comes are what the change costs at full speed.** A cache with
  four places for each hash took the readers from 2.1% of the processor to 0.8, and filling it from 2.2% to 6.0. It was
  not kept.

## Two things found on the way

**Our own advice could lose data.** A node that was taking a seat over counted itself among the lost disks, so with one
disk lost of three its `503` named `accept-loss`. Run there, the command fenced the old holder without copying it. Such
a node no longer counts itself, and accepts no loss while the old holder is up. A flat refusal would have been simpler,
but where the old holders are gone for good it is the only way on.

**No test noticed if a replica was replaced in the middle of its flush.**
`TestAReplicaIsNotReplacedInTheMiddleOfItsFlush` fails without the lock that prevents it.

## Testing the memory in any order

The replica's memory lies outside the checker, and promise 1 rests on it.
`TestInAnyOrderOfReadsAndFlushesAReplicaSeesWhatItLastWrote` takes the steps of look-ups and flushes in 300 seeded
orders, on the real store, and compares each record that the replica sees with the last that it wrote. It caught six of
seven bugs that we put in by hand. The seventh, a flush that skips a pin whose record is still being read, needs the
store's filter to finish loading between the pin and the write, which the test does not arrange.
