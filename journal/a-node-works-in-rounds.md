# A node with a crowd works in rounds

**The problem.** With 3,500 connections a node, a decision cost 290 to 390 µs, against a floor of 115 to 145. [A loop](quiet-connections.md) already read the clients once in each millisecond.
But each packet of another node still woke the node, and so did the outbox's timer. This is `perf`'s account of five nodes at 10,000 a second, with `--http frames` and no forced gap, on shared Intel cores.

| | µs a decision |
|---|--:|
| reading clients: `epoll`, `recvfrom`, TLS, HTTP/2, the gate | 42 |
| answering them, of which the kernel's `sendto` | 35; 25 |
| sending to other nodes; reading them | 30; 19 |
| Go's scheduler; its monitor thread | 15; 9 |
| a flush, of which system calls | 52; 31 |
| replicas and the host | 50 |
| the remainder, mostly admission and forwarding | 21 |
| checkpoints, reads of tables, summaries, the collector, huge pages | 24 |
| **in all** | **297** |

A packet to another node cost its sender twice as much as one to a client, probably because it had to wake a sleeping core.

## The design

While a node's sole loop ticks, it leads a `socket.Rhythm`. The links' readers rest in that loop, and its rounds replace the outbox's timer. So a node wakes about twice in each gap: to read everything and
start a flush, and to send when that has ended. A message that is read late would have been held by the outbox anyway, but an answer to a client waits half a gap more.

The loop stops leading as soon as a round leaves input behind, so a link never waits behind a queue of clients. A node with over two cores has several loops, and none leads.
The gap is at least 1 ms. It leaves out 1 ms of the measured round trip, which now includes the waits for rounds, and would otherwise keep a long gap long.

## What it gains, and costs

On a quiet AMD machine, with a core for each node, `switch --connections 3500 --deployed` ran for 16 s, three times in turn. The later build also has the smaller changes below, and half an hour of other work. No answer was wrong.

| | | µs a decision | p50, ms | p99, ms |
|---|---|---|---|---|
| `--go-client`, fifteen cores for the generator | before | 390, 390, 370 | 2.5, 2.4, 2.2 | 23.7, 8.0, 6.7 |
| | after | 290, 270, 250 | 5.7, 5.1, 5.0 | 11.3, 10.4, 8.9 |
| `--http frames --gap 2ms` | before | 350, 310, 300 | 7.3, 6.4, 6.1 | 31.8, 19.5, 15.6 |
| | after | 330, 300, 290 | 9.8, 9.1, 8.9 | 32.1, 24.3, 18.8 |

**Rounds trade nearly 3 ms at the median for up to 30% of the processor.** Without them a node at this load is three quarters busy, and has little left when another dies.
**With a forced gap they gain little, and the goal of 200 µs is missed.** On the shared Intel cores that row fell from about 250 to 220. Those were never idle, which probably makes a wake-up cheaper.

A second series, on another such machine, compared one build with itself without rounds and without the sync's hint (see below). No answer was wrong or late.

| | | µs a decision | p50, ms | p99, ms |
|---|---|---|---|---|
| `switch --http frames --gap 2ms`, 10 s | without | 370, 330, 320 | 8.4, 7.0, 6.5 | 45, 30, 22 |
| | with | 320, 310, 290 | 10.0, 9.4, 8.9 | 24, 42, 17 |
| `switch-zone-down --go-client`, 12 s | without | 360, 350, 350 | 3.9, 3.2, 3.4 | 212, 96, 192 |
| | with | 310, 300, 280 | 8.4, 7.7, 7.0 | 177, 79, 41 |
| `peak --go-client`, which has no crowd | without | 1,160, 1,140, 1,130 | 1.26, 1.25, 1.20 | 2.4, 2.2, 2.1 |
| | with | 1,160, 1,130, 1,120 | 1.24, 1.24, 1.17 | 2.7, 2.5, 2.0 |

To time the changes apart, one build switched each on and off at random every 400 ms, and a regression gave their effects. All are with `--http frames --gap 2ms`, and each has an error of 3 to 7.

| µs a decision | Intel, shared | AMD, quiet | |
|---|---|---|---|
| rounds, with a timer of the kernel's | −18 | −30, −20, −13 | |
| a second round when the flush ends, so that replies catch the writes | +10 | +5, +2, +25 | removed; it took 0 to 2 ms off the median |
| Go's timer in place of the kernel's, which is exact | | −19 to −39 | kept; it is up to 1 ms late, which probably makes fewer rounds |
| a round first touches its connections' memory | −4 | −15, +9, +5, −3, −4, −13 | kept, though barely shown |
| the program's text in huge pages | −11, −10 | −5 to +8 | removed; it takes 36 MB, and hides symbols from `perf` |
| 0.5 ms of timer slack for Go's monitor thread | +5 | −8 to −26 | not kept: it needs a privilege |

In place of the last, we had the log's sync tell the scheduler that it would wait (`bbb3e904`). In one pair of runs on a slow, shared disk, the monitor then ran 0.23 times a decision in place of 0.57. On `peak` above it gained nothing that can be told from noise, and in another trial the monitor's share of a node rose from 0.8 to 6.4%. It needed two private functions of Go's runtime on the path that makes votes durable, so it was removed. The figures above were taken with it.

## The tail of a crowd of Go clients

**It is the generator's.** That needs four cores for 3,500 clients. Given three, it was itself 36 to 990 ms late at p99, with either build, and the nodes' p99 was about twice that. Given fifteen, it was under 1 ms late, and both builds met 20 ms in five runs of six.
On the shared machine, a trace showed no collection during one such stall. We did not find what begins one.

Three changes make it cheaper, and were not timed apart. A client writes a lone call on the caller's goroutine. The generator uses its goroutines again, since growing their stacks took 8% of it. And it touches the room for its garbage beforehand.

## Flat out

With `flat-random --go-client` on three nodes, the whole way of a call from the socket to the host and back was 17% of 20 µs, and not the third that an earlier count had given. Its dearest part was waiting for
the memory of calls that had begun 16 ms before. Answers now prefetch their places and callers, 24 at a time, which took that step from 6.0% to 3.5%, in one profile each. A call still has its own lock, clock reading and counters, each under 0.5%.

## The packages' second hop

`BenchmarkClusterSize` in `sdk/conformance` ran once, with nodes and client on five shared cores. Each cell has five nodes, and then fifteen.

| | p50 at 300 a second, ms | single calls a second | batched, thousand a second | the nodes' µs for each of those |
|---|---|---|---|---|
| Go, which goes to the home | 1.9, 1.8 | 15,800, 9,800 | 94, 58 | 35, 64 |
| Python | 3.2, 3.2 | 1,170, 1,210 | 55, 41 | 43, 75 |
| asyncio | 2.8, 2.8 | 2,350, 2,050 | 59, 42 | 41, 74 |
| Node | 2.5, 2.6 | 4,370, 3,250 | 64, 48 | 44, 71 |
| Java | 4.2, 4.3 | 2,910, 1,790 | 56, 38 | 37, 74 |

The hop and JSON together cost the nodes about 10 µs a decision at either size, and on loopback no time. **So the packages still do not route.** On a real network the hop adds a round trip and up to two gaps, which this does not show.
The worst gap is Python's own processor time. Sending its headers as plain text took a call of asyncio from 397 µs to 341, and one of 64 threads from 533 to 508, in one run each.

## Wrong guesses

- *"The variable for the gap reaches the nodes."* `bench` overwrites it, so the first trials had no forced gap. They showed a gain of 72 µs that the row with a gap never had.
- *"An exact timer will save wake-ups."* It cost more than any other trial gained.
