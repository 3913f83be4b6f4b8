# A crowd's rounds begin on time

**Under `switch --go-client --connections 3500` the p99 fell from 7.1-7.7 ms to 4.4-6.7, for a third more of the nodes' processor time. A collection still costs its second 13 to 22 ms.**

Five nodes had a core each and mutual TLS, and kept their data in memory unless a section says otherwise. No answer was wrong.

## The problem

The collector met over half of a crowd's slowest calls, so we set out to make it cheaper. But `bench --by-second` then showed that a node collects about once in 25 s, and that the seconds without a collection had a p99 of 7 ms or more by themselves.
Those are [the rounds](a-node-works-in-rounds.md). A proposal waits for three: at its home, at the others, and at its home again. A loop slept for a tick after each round, on Go's timer. That waits in whole milliseconds,
and begins anew after a flush. So by our estimate rounds began 1.6 ms apart, and not 1.

## The options

[One build](rounds-on-time-trials.diff) changed its rule every 500 ms, on a machine of 32 cores that ran nothing else. Each cell has three runs. In the first the host kept the cores waiting for 9 s.

| | p50, ms | p99, ms | the nodes' cores |
|---|---|---|---|
| as it was | 4.1, 3.3, 3.5 | 22.6, 6.7, 6.6 | 2.6, 1.9, 2.0 |
| the same pause, on a timerfd | 3.4, 2.8, 2.9 | 8.4, 5.5, 5.8 | 2.4, 2.3, 2.4 |
| **the rest of the tick, on a timerfd** | 2.7, 2.4, 2.6 | 7.0, 3.8, 5.1 | 2.7, 2.5, 2.6 |
| half a tick, on a timerfd | 2.2, 1.9, 2.0 | 6.0, 3.2, 4.7 | 3.0, 2.8, 3.1 |
| no rounds | 0.8, 0.7, 0.7 | 5.5, 1.8, 2.1 | 4.4, 4.3, 4.4 |
| as it was, with the kernel's time slices at 300 µs | 4.0, 3.5, 3.5 | 8.5, 6.9, 6.7 | 2.5, 2.2, 2.3 |
| the rest of the tick, with those | 3.0, 2.5, 2.6 | 9.1, 8.1, 4.7 | 3.1, 2.5, 2.6 |

Each step buys time with the processor. We took the cheapest that is clearly under 7 ms. Without rounds a node would have nothing left for when another dies.
The rule that was kept also pauses for as long as the round took, up to a tick. So the cost falls as a core fills. A gap of 2 ms still sets the pace, as it did.

## What it gains, and costs

| builds in turn | | p50, ms | p99, ms | µs a decision |
|---|---|---|---|---|
| 3,500 clients, 30 s, on the quiet machine | before | 3.3, 3.7, 3.8 | 7.1, 7.3, 7.7 | 190, 220, 220 |
| | after | 2.6, 2.8, 2.9 | **4.4, 6.7, 5.5** | 270, 280, 300 |
| 600 clients, two nodes killed, on a busy machine | before | 5.5, 5.6, 5.8 | 18.6, 16.4, 20.2 | 160, 160, 160 |
| | after | 3.4, 3.3, 3.9 | 11.5, 11.4, 13.8 | 200, 180, 190 |
| 1,200 clients at 25,000 a second, likewise | before | 7.1, 6.4, 6.8 | 271, 17, 335 | 140, 130, 140 |
| | after | 4.6, 4.5, 4.8 | 14, 143, 24 | 150, 150, 150 |
| 600 clients, one node beside busy loops, likewise | before | 4.0, 4.4, 4.6 | 10.7, 12.2, 13.0 | 190, 200, 210 |
| | after | 2.7, 2.8, 2.9 | 7.0, 8.1, 13.0 | 220, 240, 240 |

In the first pair of rows the later build also has [the client's change](a-call-leaves-little-garbage.md), but that generator seldom collects. The p99s over 100 ms are the generator's, which was itself 54 to 155 ms late.
**This was not run on separate machines, nor on nodes with several cores,** whose loops tick too. [An earlier series](waits-that-a-node-adds.md#what-was-dropped) found that wake-ups bring stolen time on where the host is full.

## What is left: the collector takes half of the core

A node has two threads on its one core. Whenever one has nothing to run, Go has it mark, and the kernel then shares the core evenly between that and the node's work, which needs over half of it. So calls queue for the 35 to 70 ms that marking lasts.
To show that, each node was made to collect every 0.7 s, and one build had a runtime without such idle workers.

| two runs, with usual and short time slices | p95, ms | p99, ms |
|---|---|---|
| as it is | 9.3, 11.2, 10.9, 12.3 | 17.7, 18.7, 19.4, 19.0 |
| no idle workers | 7.8, 6.9, 8.2, 6.6 | 13.8, 11.6, 15.0, 12.6 |

They account for about two fifths of what a collection adds. Go has no setting for them, and we do not patch a release's runtime. Short time slices gained nothing.

**Fewer objects gained nothing.** [A change](rounds-on-time-fewer-objects.diff) let a stream drop what only HTTP/1 needs, and kept a socket's addresses as values. A node with 2,000 clients then had 91,000 live objects in place of 115,000.
With 3,500, the median of nine markings took 38 ms against 36, so it was removed. We suppose that the time goes to a connection's few large objects, which are full of pointers and out of the cache. Two fifths of the objects that remain come from the handshake.

The stream and the gate make about 7% of a node's garbage: one string for each call, and TLS's buffers.

## On a shared disk

All five nodes used one disk, on the quiet machine, for 16 s. The p99s were 7.1, 39 and 8.2 ms.

| seconds | how many | their p99s, ms | the slowest sync was within |
|---|--:|---|---|
| without a collection | 42 | 5.2 to 9.4 | 6.4 or 12.8 ms |
| with one or more | 6 | 14, 14, 17, 19, 21, 116 | 25.6 or 51.2 ms |

The disk adds about 2 ms. In the second of 116 ms four nodes collected, and in that run the host kept the cores waiting for 26 s. A sync's time includes the flusher's wait for the core, so those long ones may be the collections' doing.
No run met the spells of slow syncs that other programs bring to a disk, which gave p99s of 42 ms and more.

## Wrong guesses

- *"The tail is the collector's."* The slowest calls meet it more often than others do, but the 99th percentile lay just below them.
- *"A collection stalls a loop because an idle worker does not look at Go's timers."* It does not look, but a timerfd, which it does see, left the p99 beside forced collections at 15 to 21 ms, against 15 to 23.
- *"Marking costs by the object."*
