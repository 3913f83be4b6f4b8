# Fifty machines, and a thousand processes

Everything had been built on five nodes. This is what broke at size. The machines were virtual, with two cores each, and their
network ran through tunnels on those same cores. They differ in speed, so a single run is good to perhaps a fifth.
[docs/performance.md](../docs/performance.md) has the final figures.

## Ten times the machines gave less than three times the decisions

Five machines decided 50,000 to 69,000 slots a second. Fifty began at 275,000, and in 15 seconds sank to 37,000, with 22,612 timeouts.

The placement makes ten islands of five ([placement.md](placement.md)). Callers that each wait for an answer all end up at the slowest one, here
20,480 of them. **Wrong guess:** that an island cannot bear so many. Alone, under the same 20,480, it held a steady 29,000. Two other things were wrong.

**Packets again.** The node's process had a third of each machine, and tunnels and the hypervisor most of the rest. The
[budget of writes](packets-on-small-machines.md) is fixed, and generous enough not to touch the peak. But a call that queues for 30 ms loses little by
waiting another. So a write now costs the budget a 32nd of the time that calls have lately spent queueing, if that is more than its usual price (`e763e14`).
Queueing is the mean wait less the best mean wait, so distance does not count, and it is zero with fewer than 64 calls in flight.

| 50 machines, 12 s | decisions a second | p99, ms |
|---|---|---|
| 8,192 callers, before | 281,000 | 185 |
| 8,192 callers, after | 351,000 | 83 |
| 20,480 callers, after | 422,000 | 260 |

**One pace for the whole cluster.** The Go client called an attempt late at three times the median of all its answers, which nine fast islands
set. So every node of the slow island was always late, and calls were moved among them. Each node is now judged by the pace of its own groups,
if that is slower (`a7f106e`). With 40,960 callers the nodes' own hedges fell from 8,855 to 1,093, and decisions went from 353,000 to 381,000 a second,
which is within the noise. So the collapse was ended by the first change, and this one is kept for its reason more than for its figure.

**Not mended:** an island that sheds is slower than one that is just full, and a closed loop makes the whole cluster wait for it. The same 20,480 callers
that got 422,000 without shedding got 334,000 with it. During the fill a few calls were shed again and again, for up to 21 s.

## A repair of 42 minutes

After the fill, one voter of the slowest island lacked 6,545 of its 5 million records, and went on lacking them. Nothing was lost, and status called it healthy.
We saw it only by comparing `verdict_records` within islands.

Background repair may fetch 2,000 records a second that it turns out to have. Under a flood of writes that cannot keep up, so every cursor falls out
of the change log. That is harmless if the digests agree once it is quiet, as they did in nine islands. In the tenth they did not, and all five nodes began to scan
whole groups at 2,000 records a second. When we then cut a zone off, what that island's node missed waited behind the scan; the other nine were mended in two seconds.

A scan, unlike a stream of writes, has an end. It now gets twenty times the budget on a node with few calls in flight. A rolling restart had mended the island
before that could be tried there, so it was tried on one machine: a node was frozen while a store of a million records gained 400,000.
Before, it had none of them a minute after it woke, and would have needed eight more to reach the first. After, it had them all within 25 s.
(A first trial showed 5 s. Its random names happened to put the missing records at the start of the scan.)

It is still a scan of everything to find a thousandth. And a node that restarts with such cursors scans at full speed: in that rolling restart one copied
7 million records, and the worst p99 after a restart was 34 ms, against 15 in the next round. We thought that digests of ranges would end both; [sketches](sketches.md) did.

## A thousand processes on one machine

They formed at the first try, and then could not keep up. With one replica a node there is nothing to batch: a decision woke threads some 260 times and cost 5 ms of
CPU over its five nodes, where fifty loaded machines spend a twentieth of that. Two fifths of a profile was the kernel switching tasks.

| 250 nodes, 750 slots a second for 5 s | CPU seconds |
|---|---|
| two threads a node | 25.0 |
| one thread | 20.8 |
| two threads, and a decision's mark waits 200 ms for the next vote's flush, not 50 (`304bc46`) | 21.3 |

At 1,000 nodes and the peak, through the Go client, the p99 went from 2,957 ms to 1,083 with the longer wait and a connection to every node, and to 276 with one thread too.
A large local cluster now gives its nodes one thread. Real machines keep four ([runtime-settings.md](runtime-settings.md)).

The Go client had kept to 256 connections. Among 1,000 nodes that leaves nearly a quarter of the groups with none, by our count, and all their calls go to the
one endpoint that comes first. The default is now 1,000 (`433ebe6`).

**Left as it is:** a node keeps links to 256 strangers at most. Among 1,000 nodes, most plain HTTP requests that go to a random node therefore open a connection
to be forwarded, which takes two more round trips, or three with TLS. Forwarding through the same seat of every group would need only 199 links, but a second hop.
