# The target, on fifty machines

**The questions,** written before the machines were taken. One machine of 32 cores cannot give fifty nodes four cores each, nor make a packet dear, nor lose power.

1. On fifteen machines, the fewest with three sets of five in three zones: have resting connections cured the tail of 4,000 connections a node, in HTTP/2 and with as many Go clients? What does the loss of a zone do to such a crowd?
2. On fifty, once: 100,000 decisions a second over 200,000 connections, the loss of two machines and of a zone, and whether throughput grows from five machines to fifty.
3. On five small ones: does the new log keep every confirmed vote through a real loss of power?

All the machines were virtual. Their network ran through tunnels, which took about one of each node's cores, and a round trip took 2 ms at best. A flush took 2.5 ms on average, and up to 13 at p99.

## Fifteen machines, and a crowd of Go clients

Until now `--go-client` had meant one client for each sender, which joins its calls into few packets. But 200,000 connections to fifty nodes are 4,000 programs that each ask each node about once a second.
So `bench` learnt `--go-client --connections N`. Reading the client with that in mind showed two costs that grow with clients and not with calls, and the fifteen machines showed a third.

| change | by itself |
|---|---|
| A sound link on which no call waits is pinged every ten seconds, not every second. | Five nodes of one core on one quiet machine, 3,000 clients, 3,000 slots a second, three runs in turn. The p99 was 12.6, 2.6 and 3.3 ms, and became 2.9, 2.4 and 2.6. The nodes used 7% less processor. |
| A quiet stream rests without goroutines, as a connection in HTTP/2 does. | **No gain there:** 2.8, 2.7 and 2.9 ms, and a median 0.07 ms longer. We kept it because the same change halved HTTP/2's tail on separate machines, below; for streams we did not compare there. It also mends a fault: each open stream had counted as an HTTP/1.1 call at work. |
| A failed node is dialled once eight calls have passed it over, or after 5 s. A suspect is probed only by calls that pass it over. | In the client's simulation, under 20 dials of a dead node in a minute, where each of 300 calls could begin one. |

Our first series on one machine had a p99 of over 100 ms with and without these. The crowd's warm-up had ended before its handshakes.

The fifteen had the first two changes, and took 30,000 slots a second of `switch` from ten senders. Each row is one run of 10 to 20 s: the median sender, with the range.

| a proposal's wait, in ms | p50 | p99 |
|---|---|---|
| ten Go clients | 9 (8 to 12) | 22 (20 to 34) |
| 4,000 Go clients | 10 (8 to 21) | 43 (25 to 194) |
| HTTP/2, 4,000 connections a node | 20 (14 to 26) | 50 (47 to 58); it was 105 to 110 [before connections rested](where-packets-are-dear.md) |

- **The first try measured the senders.** Three of eight cores collapsed, since one machine's tunnel carries only some 20,000 lone requests a second.
- In most seconds the crowd of Go clients had a p99 of 24 ms. A node still took 270 to 440 ms to mark its heap, every seven seconds or so, on machines that were three quarters busy.
- **A zone's death caused a storm of dials.** Each client dialled each dead node five times a second. The p99 was 350 ms or more, senders fell up to 1.3 s behind, and both lasted until the zone was back. No call was missed. Hence the third change.

## Real losses of power

Five machines of two cores ran `1a76cc55` with TLS. Two lost power singly, and then all five at once seven times, three of those on disks held to 10 or 20 operations a second.
Two recorders sent 3,000 slots a second through every kind of client, and `bench switch` added 8,000, so that checkpoints and merges were under way.

**No answer was wrong, and no decision was lost.** All 503,515 decisions that the recorders had been told were read back from each of the five nodes, and every node voted again unaided.
The judge still calls the runs inconclusive, since 2,838 of 2.7 million requests could not be sent during the outages. Deadlines were not judged.
`bench` read back 952,880 of its 953,729 slots. Its other 849 reads got no answer, and it had begun to read during the last outage; they were not read again.

**A further question,** for fifteen machines: does a crowd of Go clients still keep five nodes overloaded, now that each client holds its repeats back?
