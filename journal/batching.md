# Batching, on machines of one and two cores

A packet or a flush costs more than the decision in it, so a small machine must batch. The first answer was a budget of
writes for each core, tuned where packets are dear. Where they are cheap it held every hop on a core that was two-thirds
idle: seven of a proposal's eight milliseconds. **Now output leaves once for each round trip to the nearest neighbour**
([the rule](../docs/architecture.md#answering-in-time)), which follows the price of a packet with no flag.

## A core for each node

Without the budget, and with HTTP/2, a node's core is 85% busy at the peak. The profile is flat: 23% the flusher, 11%
writes to peers, 9% Go's scheduler, and most of the rest `net/http`. So the tail is queueing for the core.
`verdict bench peak --deployed --duration 11s`, three runs in turn on a quiet machine. Each row from the fourth on adds
one change to the third.

| | proposal p50, ms | p99 |
|---|---|---|
| `7eed0d1` | 2.3, 2.4, 2.5 | 9.9, 9.2, 9.4 |
| **tables are written with pauses** | 2.3, 2.3, 2.4 | 7.9, 7.0, 8.4 |
| and six times the room for garbage | 2.7, 2.3, 2.6 | 10.5, 7.8, 8.4 |
| notices of decisions wait 1 ms for company | 2.3, 2.2, 2.7 | 6.9, 6.9, 8.1 |
| batches at least 0.3 ms apart | 2.6, 2.5, 2.9 | 7.9, 7.3, 8.4 |
| no gap at all | 2.4, 2.4, 2.9 | 7.8, 7.8, 10.5 |
| two threads, not four | 3.0, 3.2, 3.3 | 7.9, 7.9, 8.3 |
| **`SCHED_BATCH`** | 2.1, 2.0, 2.1 | 4.8, 4.7, 4.9 |

- **Tables.** Writing one took half of the core for a tenth of a second. Pauses for that existed, but only with one
  thread, which a node has not had [for long](runtime-settings.md). They now follow the rate of commits, so that
  compaction cannot fall behind (`store/files.go`).
- **`SCHED_BATCH`.** Linux lets a thread that wakes preempt the one that woke it, so each hand-off interrupted work that
  was nearly done. Under this policy a thread finishes, and the next finds all that has queued.

A second series, to switch each off again on the final code, was void: its host took up to 30 s of processor time from
each 43 s run, and the p99 of the unchanged build went from 10 to 28 ms.

`c42980d` against `9d2984a`, three runs in turn. This host too took 1 to 8 s from each run of 23.

| `verdict bench --deployed` | `9d2984a`: p50, ms | p99 | now: p50 | p99 |
|---|---|---|---|---|
| `peak`, 10 s | 10.0, 10.1, 10.1 | 38, 23, 21 | 2.3, 2.5, 2.7 | 13, 9.9, 10 |
| `peak-kill`, 6 s | 11.3, 10.8, 11.1 | 39, 37, 38 | 2.8, 3.1, 3.4 | **62, 60, 39** |
| `peak-slow-disk`, 5 s | 10.4, 9.7, 10.3 | 20, 18, 20 | 2.2, 3.9, 3.2 | 8.7, 14, 12 |

So the median is 0.25 times what it was, as we aimed, and the p99 0.45, against an aim of 0.3. With a node killed and
restarted the p99 is worse, which we did not trace. A node takes 1.35 processor seconds for 1,000 decisions, against 0.72.
On a quiet host `c7e8b62` had [2.2 and 5.5 ms](the-main-job-step-by-step.md#the-first-comparison-with-http2), but the old build did not run beside it.

### No gap under a millisecond

An idle Go process sleeps for whole milliseconds, so a gap of 0.3 ms could hold a hop for three times that. There is now no gap where the round trip is under a millisecond.
The evidence is thin. At the peak, with data in memory and in the quiet moments of a crowded machine, the p50 was 1.32 and 1.29 ms with the gap, and 0.80 and 0.85 with a millisecond taken off it.
The p99 was 16.6 and 14.6 against 5.5 and 5.0, for 3% more processor time. Side by side on cores that were full, where round trips are longer, the two did not differ.

## Separate machines

Virtual machines whose packets pass through a tunnel, with mutual TLS, at the peak. **There HTTP/2 was a step back.** On
five of two cores the p99 was 51 to 61 ms against 16 to 19 for `9d2984a`, and on fifty of one core 50 to 52 against 21
to 24. Four machines of load in place of one did not help. A node took 1.15 processor seconds for 1,000 decisions
against 0.85, and a request three packets against two. With the tunnel that filled the machines, and their host stalled
them for 2 to 10% of the time. On the five, one run for each figure:

| | p99, ms |
|---|---|
| as it was | 51, 51 |
| HTTP/2's writes keep the gap too | 41 |
| votes keep it, where they had left as soon as they were flushed | 38 |
| **both** | 27, 33 |
| both, with a smaller burst; with none; with a gap of up to 4 ms; with two threads | 38, 33; 31; 32; 31 |
| a gap of two round trips, up to 5 ms; the same for HTTP/2 too | 39; 29 |
| `9d2984a` | 16, 17 |

Before those, with one machine of load: 54 ms without `SCHED_BATCH`, and with it 36, but 57 with a gap of at most 0.7 ms
and 123 with none. So the gap earns its place here, though not on loopback. Notices that wait gave nothing.

With both changes, on fresh machines, [five are still slower than they were, and fifty no faster](earlier-designs-on-separate-machines.md#as-deployed).
What stands in the way is about 90 µs a request in `net/http`'s HTTP/2, with its goroutines for each request and
flush, and the tunnel. The store is a sixth of a node, so fewer writes would not make that up, and
[asking only a majority](the-main-job-step-by-step.md#what-stands-between-3-and-4-times-etcd) has failed before.

Three of those runs reported wrong answers, on both builds and both clusters at the same second. Our script had begun
20 s late, so its next turn wiped every disk while the load was still running. They were discarded.

### Votes were held twice

Where the round trip is 2 ms the gap is always in force. A request for a vote then waited for one batch to start the flush, and the
vote, ready just after that batch had left, waited a whole gap for the next. Now such a batch flushes first and writes afterwards
(`2f76873`), with as many packets and flushes as before. On one machine, with relays that put the nodes 2 ms apart, in turn:

| proposal p50, ms | before | after |
|---|---|---|
| data in memory | 13.0, 12.8, 12.6 | 10.1, 11.1, 11.5 |
| on a shared disk | 13.2, 12.4, 13.6 | 11.5, 12.4, 12.2 |
| on that disk while it was crowded | 14.8, 19.2, 12.5 | 15.4, 13.7, 11.2 |

That machine was too busy to show anything of the p99. On five slow two-core machines the median did not move (18.2, 17.9 and 16.4 ms
before; 17.3, 17.4 and 17.4 after), and the p99 went from 46, 41 and 32 to 36, 34 and 34, which three runs cannot tell from chance.
On loopback a flush takes longer than the gap, so nothing changes there.

## Earlier: a budget of writes

### A collapse on one-core machines

On loopback the peak was comfortable. On five one-core virtual machines, with the load on a sixth, every build
collapsed: 5 to 668 of the 3,000 decisions a second, and up to 750 ballots for each one. etcd held the same load on the
same machines, at a p99 of 57 to 68 ms. (Their network runs through tunnels that use the machine's own core, and they
differ in speed by a third.)

At half the peak the core was already full, and the node's own code was the smallest part of it:

| at 1,500 decisions a second | |
|---|---|
| the node's process | 28% of the core, half of it in system calls |
| the tunnel | 22% |
| the hypervisor | 12 to 22% |
| TCP segments a second, each way | 17,000; etcd had 11,000 at twice the load |

A packet cost about 60 µs, more than the decision in it. etcd batches by accident of having one loop. Verdict answered
each packet at once with up to four others, and so never built up a batch until it was too late.

Then two things turned slow into stopped. A call that was merely slow was also sent to the next replica (*hedged*),
which began a rival round; and each waiting HTTP request holds a connection, so the clients opened 2,500 new ones a
second.

### From 567 ms to 20

Proposal p99 in ms at peak through the Go client, 6 to 8 s a run, builds in turn where a row has several runs.

| step | p99 |
|---|---|
| home ballot, unary gRPC | 567 |
| the client's stream | 72 |
| a budget of 3,000 writes a second, flush and sends as separate steps | 79, 45 |
| the same, with held messages waiting for a prompt flush, to leave with its replies | **26, 23** |
| the same with a budget of 1,500 | 37, 25 |
| raw socket calls, budget 2,000 | 28, 25 |
| the same with `GOGC=800` | 27, 21 |
| the same with two threads (`GOMAXPROCS=2`) | **18, 20** |

The rows from the third on also hedge only against a node that has gone silent, or after seven usual waits (`f84d059`).

- **The budget** (`node/turn/outbox.go`) is not a timer that waits to fill. Output leaves at once until
  the node has written more than its cores can afford; only then do the outputs of several events share their packets
  and their flush.
- **Raw socket calls** (`internal/transport/socket`) took the process from 31% of the core to 25%, by leaving the
  runtime's monitor thread asleep. They did not move the tail by themselves.
- **A second thread on one core** helped, probably because a goroutine that compacts or collects otherwise keeps the
  only thread for 10 ms, whereas the kernel lets a waking thread in at once.

### Plain HTTP was out of reach there

| attempt | at 3,000 decisions a second |
|---|---|
| budgets of 1,500 and 3,000 writes a second | 140 to 2,710 decided; p99 over 1.5 s |
| a budget of 1,000, raw calls, two threads | holds the load in one run; p99 104 ms |
| on slower machines, with the lean HTTP path and shedding, four threads | 370 to 2,100 decided |
| the same with two threads | 1,040 to 2,630 decided |

A node must take 2,000 requests a second as packets of their own, which no budget can merge, and that leaves the slowest
machine no slack. One hiccup, or just the cold start, makes callers open new connections, 1,000 to 2,400 a second, and
the handshakes then keep it behind. On the slower machines the Go client had a p99 of 31 to 42 ms, and etcd 157 to 198.

### What it cost elsewhere, and wrong guesses

- *"1,500 writes a core will never bind on a big machine."* A node at peak makes about 15,000, so it bound on eight
  cores, and a held message waits for a timer that Go rounds up to a millisecond. The p99 went from 3.4, 2.4, 2.2 ms to
  4.9, 4.9, 4.8 (`8269ac2`). Every core after the first now adds 6,000 (`95a3617`).
- *"The flush is what is expensive there."* It took 130 µs. It was the packets.
- *"It is the collector."* Eight times less of it changed nothing that two runs could show.
- A budget that follows the measured cost of a write was considered and not built: on one core the tunnel pre-empts the
  writer inside the call, so the samples are mostly noise.

## Earlier: two cores at the peak

### Where two cores went

An audit found its five two-core machines 60 to 85% busy at the peak with TLS and no fault, so they had little to spare
after an outage. We ran its load (HTTP, gRPC, batches and the Go client, mixed) on five such machines at `ddfa012`.
These were 40 to 64% busy; the fastest and the slowest differ that much at the same work. `perf record -a` on one:

| share of the machine | |
|---|---|
| 26% | the node: 7% in net/http's connections, 5% in the flusher, 5% in socket calls, 5% in Go's scheduler |
| 12% | the tunnel that carries the virtual network |
| 7% | the kernel's threads for the disk |

For 3,000 decisions and 1,500 requests a second, a node made 6,500 writes and 11,000 reads, half of which found nothing.
Its machine passed 21,000 packets and switched threads 57,000 times. Neither the collector nor the replica stood out:
allocation was 1%.

### Notices that wait, and other attempts

Ten seconds a run on a new store, one run after another. "Busy" is the mean of the five machines.

| the audit's load, one run each | busy | the node's process, of one core | packets a second |
|---|---|---|---|
| `ddfa012` | 54% | 50% | 21,100 |
| `a1e03ed`, with [its own log](the-cheapest-flush.md) | 56% | 52% | 21,300 |
| that, with notices that wait | 56% | 51% | 21,000 |
| that, with two threads and not four | 56% | 53% | 21,500 |
| **that, with connections lent back and no pings from gRPC** | **50%** | **45%** | **19,700** |

| `verdict bench peak` over HTTP with TLS | busy | proposal p50, ms | p99 |
|---|---|---|---|
| `ddfa012` | 46% | 7.3 | 12.1 |
| `a1e03ed` | 45%, 42% | 6.9, 6.8 | 11.8, 10.6 |
| notices that wait | 46%, 43% | 6.8, 7.3 | 10.9, 20.2 |
| two threads | 46%, 46% | 7.1, 7.5 | 18.2, 24.6 |
| a budget of 3,000 writes a second, not 7,500 (on `d4c644d`) | 36% | 8.8 | 14.4 |

- **Connections lent back** (kept). One health check or batch used to move a connection to net/http for good, so a pool
  that mixed them in ended up there altogether. Now the fast path takes over again whenever net/http waits for its next
  request (`port/handover.go`).
- **Fixed windows for gRPC** (kept), so that it does not measure the link with a ping for nearly every call. The two
  were timed only together.
- **Notices that wait** (`087f259`, removed by `3364b23`). A third of all messages tell the other seats a decision, and
  nobody waits for them but readers. They were held for up to 2 ms, for another write to carry. See below.
- **A smaller budget of writes** (not kept) is the only large lever: a fifth of the machine's work for 2 to 3 ms on
  every wait. The outbox already pulls it when calls queue, which is when the slack is needed, so we left the healthy
  wait alone.
- **Asking only a majority** had [failed before](the-main-job-step-by-step.md), and heartbeats already ride on other
  frames.

Notices that wait did help five nodes on 12 cores, where no write is ever held. Three runs in turn, p99 in ms:

| | at once | waiting |
|---|---|---|
| processor seconds for all three workloads, the load's included | 182, 177, 180 | 169, 167, 165 |
| proposals, HTTP | 3.1, 2.8, 3.3 | 3.2, 2.9, 2.7 |
| proposals, Go client | 2.9, 2.7, 2.7 | 2.4, 2.6, 2.3 |
| reads, HTTP | 2.1, 2.0, 2.2 | **3.0, 3.0, 2.9** |
| proposals with a node frozen, Go client | 4.3, 4.1, 3.4 | 3.4, **5.0, 4.9** |

That is a saving only where cores are plentiful, paid for by readers and perhaps during a failure, so it went.

## Earlier: room to spare

### The aim

Under the audit's load (TLS, and 11,000 calls a second by HTTP, gRPC, batches and the Go client) five two-core machines
were 60 to 80% busy with no fault, and three that returned had nothing left for a backlog. We set out to take a third
off that, and to raise what three of five can carry. **Neither aim was met.** A node's process does take a quarter less
after a start, and waits are shorter on a machine that is nearly full.

All runs are of `verdict-audit record` against five such virtual machines, 21 s a run, with two nodes killed half way.
"Busy" is the mean share of a whole machine, and "steal" what its host took. These machines were quicker than the
audit's, so higher rates stand in for slower ones. Their speed drifted by the minute: only runs in one table were made
in turn.

### Where it goes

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
  fall due. So [the filter is stored](store-speed.md#the-filter-is-stored).
- **The ceiling of three nodes is about 7,000 a second, and it is a cliff.** Once waits grow, callers' pools dial over
  1,000 connections a second at each node.

### Writes grow dear as cores run short

The [budget of writes](#earlier-a-budget-of-writes) was again the only large lever. One run each, with five up:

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

- *HTTP/2 needs fewer packets than HTTP/1.1.* Stock clients and servers flush headers and body apart.
- *The tail on one core is the collector.* Six times the room changed nothing.
- *The load's one machine is what is full.* Four gave the same.
- *"A third of the messages is a third of the packets."* On the small machines the count did not move. Their notices
  seem to share packets with other messages already.
- *"Four threads on two cores must be spinning."* Two were no cheaper, and doubled the p99.
- *"Our own log saves two wake-ups a flush, which must show here."* It saved 5% on 12 cores, and nothing that we could
  see on two.
- *"The heap is small, so the collector must run all the time."* It runs once in ten seconds.
- *"A fifth of the writes will save a third."* It saves a sixth. What is left goes by the call, and each plain HTTP call
  has two packets of its own.
- *"Three nodes cannot carry the peak."* Warm, they carry twice that. It was the first seconds.
- *"Huge pages will pay on a virtual machine."* Page faults fell from 1,600 a second to 70, and nothing else moved.

Not built: one loop that polls all sockets. It could save most of the scheduler's 16%, but that is 5% on a full machine,
where it is needed.
