# The rebuilt data path, where packets are dear

**The question,** written before the machines were taken. On one machine a packet costs a few microseconds, and five nodes share all their groups.
Does the batching hold where a packet costs far more, where a node forwards to nodes that share no group with it, and where each of 4,000 callers a node has a connection of its own?
Fifteen machines of four cores in three zones are the fewest with three sets of five. Their share of the target is 30,000 decisions a second, and as many reads.

## Fifteen machines

The build was `f6277f4e`, with mutual TLS. Four machines of eight cores each sent a quarter of `switch`, for 10 s a run. The network ran through tunnels, which took
about one of each node's four cores, and a round trip took 2 ms at best. Each cell is one run: a proposal's p50 and p99 in ms, as a range over the four senders. No request was missed, and no answer was wrong.

| | the Go client | HTTP/2, four connections a node | HTTP/2, 4,000 a node |
|---|---|---|---|
| **as built** | 7 to 9; 15 to 25 | 14 to 19; 28 to 45 | 19 to 25; 105 to 110 |
| batches always held for 2 ms | 7 to 8; 18 to 21 | 14 to 15; 29 to 32 | 19 to 21; 67 to 80 |
| never held | 8 to 9; 18 to 26 | 18 to 21; 39 to 48 | 25 to 26; 150 to 157 |
| two threads in place of four | 8 to 9; 17 to 25 | 16 to 17; 33 to 61 | 19 to 21; 184 to 191 |

- **The batching holds.** Without it a decision through the Go client took 545 µs of the nodes' processors in place of 430, and every wait was longer.
- Through the Go client, three senders of four had a p99 of 15 to 17 ms. Flat out, the fifteen made 327,000 decisions a second at 90 µs each, with a p99 of about 380 ms.
- **Plain HTTP/2 misses 20 ms on this network.** A node that holds a slot in a third of the cases adds a round trip, and each hop is held.
- **A crowd's tail is the collector's.** In a run of 25 s the p99 was 70 to 82 ms, and about 40 in the best seconds. Every seven seconds a node marked for 100 to 240 ms.

The first three runs were wasted on an administrator's credential, which may not propose. In all, the machines took 14 core-hours.

## Connections that rest

Each connection had two goroutines: 84 MB of stacks at 4,000. A collection walked them all and shrank them, and the next request grew its stack again.
On one crowded machine, `GODEBUG=gcshrinkstackoff=1` alone cut a collection from 500 ms of processor to 190. A program cannot set that for itself.

Now a quiet connection's reader returns when its input runs out between two frames, and one `epoll` descriptor starts another when there is more. Its writer lasts only while there is output.
Its answers' headers are encoded once for all connections, since its own table is out of the cache each time.

Three runs of each in turn on a quiet machine of 32 cores: five nodes, `switch --deployed --http frames --connections N`.

| | `ed9cedc7` | `8f88dc08` |
|---|---|---|
| one core, 2,000 connections a node, 3,000 a second for 15 s: p99, ms | 8.8, 6.3, 7.1 | **3.1, 4.0, 3.6** |
| its p99.9 | 27, 21, 21 | 8, 10, 8 |
| four cores, 3,500 connections, 10,000 a second for 30 s: p99 | 7.6, 4.1, 3.8 | **3.4, 3.7, 3.5** |
| a node's memory there, MB | about 500 | about 395 |

Processor time did not change. The first build of it spent 4% on growing each new goroutine's stack, so those now begin with 16 KiB.
We had guessed that the stacks were nearly all of a collection. But a connection still holds about a hundred objects, a quarter of them its client's parsed certificate, and a collection still took 200 ms on the crowded machine.
Connections in HTTP/1.1 keep their goroutines, which are net/http's.
