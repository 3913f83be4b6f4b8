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

## Fifty machines

The build was `78f07e52`. [A later run](where-the-time-goes.md) has today's figures. A decision took about 480 µs of the nodes' processors at the target's rate, and 80 to 120 flat out: at 2,000 decisions
a second for each node, nearly all of it is packets, flushes and wake-ups. With 32 clients the senders' p99s ranged from 18.6 to 73 ms, so the median's 19.5 has no margin.

| 100,000 decisions a second | connections | a proposal's p50, ms | p99 | p99.9 |
|---|--:|---|---|---|
| 32 Go clients, under 2 million slots stored | 1,600 | 7.8 | 19.5 | 28 |
| the same, with 55 million | 1,600 | 8.4 | 31 | 71 |
| 4,000 Go clients; three runs, with 2, 59 and 63 million | 200,000 | 10 to 11 | **447, 41 and 50** | 812, 90 and 94 |
| HTTP/2 to any node, with 5 million | 200,000 | 31 | 127 | 330 |
| 32 Go clients, for 5 s after two nodes of a group freeze | 1,600 | | 36 | |
| 32 Go clients, for 5 s after a zone of 17 nodes is killed | 1,600 | | 40 | |
| while a zone is silently cut off, by the second; three calls of 10 million timed out | | | 100 to 1,500 | |

- **We have not traced the silent zone.** Killed nodes cost little, but while the same number were cut off, the machines' cores were full (99% at the median, tunnels included). Packets for the cut zone may be what filled them.
- With 4,000 clients, the first run had five seconds at a p99 of 400 to 840 ms, with no fault. We suspected hedges, and tried hedging later after a hedge that had been in vain (the commit "Try hedging later after a hedge that was in vain").
  In turn, the p99 was 34 and 47 ms with it, and 41 and 50 without. That is within the drift, and the bad spell did not come again, so it was removed.
- **Then 4,000 clients made five nodes collapse.** Six seconds after two nodes froze, the other three of their groups stopped answering in time, and stayed so for the remaining 40 s, though the two woke after ten. Of 11.1 million calls, 1.14 million timed out. None was answered wrongly.

## A crowd multiplies an overload

Every brake in the Go client worked on that client's own calls: one hedge at a time on a link, no hedge to a node with stalled calls, one retry for each group. A client with one call in flight meets none of them.
So each late call went to three replicas, and each refused one also through all 45 other endpoints, which passed it on to the same five nodes.

A budget of retries would have to be small for the crowd's sake, and large for a lone client, which must notice the end of an outage within 0.6 s. What tells the two apart is a ping, which is quick in an outage and slow in an overload.
So a quiet client now repeats a call at a node only after four times that node's lag, and asks at most two nodes outside the group (`client/crowd.go`).

**A further question,** for fifteen machines: does a crowd of Go clients still keep five nodes overloaded, now that each client holds its repeats back?

They took 30,000 slots a second from 4,000 clients, for 50 s. Two nodes of one group were frozen from 4 s to 14, a third of it at 9 s, and a zone was dead from 24 s to 36.

| client | third node frozen for | calls missed, of 3.3 million | p99 of the run, ms | from 5 to 10 s after the zone's death |
|---|---|--:|--:|--:|
| before | 0.5 s | 1,255,272 | 5,446 | 5,530 |
| now | 0.5 s | 0 and 0 | 394 and 436 | 84 and 65 |
| now | 4 s | **1,370,989** | 5,544 | 5,505 |

**The last row remains open.** The two nodes that are left refuse promptly, so each client tries each stopped group five times a second. That filled the senders, which ran 400 clients each and fell 5 s behind.
We do not know whether the nodes would have recovered with a machine for each client. The fifty machines were not taken again for the new client.

**The same question again,** since a second reader has changed the rule. It had counted from a call's latest attempt, so a node that refused at once kept a lagging majority from being asked for over a minute.
It now counts from the first. With the freeze of 0.5 s, two more runs missed no call: their p99s were 214 and 253 ms, and 61 and 110 after the zone's death. These machines were quicker, and the old client was not run on them.

The rule has a price. If a node fails while the others lag by 400 to 600 ms, a quiet client's calls take 2 to 3.3 s for a while, where they took 1.8 at most.

All these runs took 103 core-hours.

## The published figures of faults

The load was the target's, from 32 Go clients. The figures are of proposals on the affected groups, in one run. All its 5,000,817 decisions were read back unchanged.

| in ms | p99 of the first 5 s | of the next 5 | of the 5 after the return | longest gap at any sender |
|---|--:|--:|--:|--:|
| two machines of one group freeze for 10 s | 36 | 31 | 20 | 40 |
| the 17 nodes of a zone are killed for 12 s | 40 | 39 | 62 | 44 |

The target allows a gap of 1 s, and a p99 of 50 ms after five seconds. Two other cases missed it:

- **A zone that was cut off silently** for 15 s left the p99 of each second at 100 to 1,500 ms, and at up to 1,200 while the zone caught up. Three calls of 10 million timed out, and no decision was lost.
- **With 4,000 Go clients,** 0.3.0 did not recover from a frozen majority.
