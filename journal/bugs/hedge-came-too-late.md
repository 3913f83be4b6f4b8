# One frozen node cost a package's call three seconds

**Found by** a tester of the clients.

**How it showed.** The nodes stood still for 1.5 s, and ten seconds later one was frozen. Up to 8 of 20 calls took 3 s, and with two frozen up to 18.

**Cause.** A call was hedged after twice the 90th percentile of the last 64, with no bound. And after an outage that had spent the budget, it was not hedged at all.

**Fix.** As in Go, the delay is at most half a second more than the round trip, and here the upload too. Once a second, an answer leaves the budget enough for one hedge.
The longest of those calls now takes 0.5 s, and with two frozen 1.5 s.

At first that bound always held. Another tester had forty clients fill one link, and the hedges halved what got through. So slow answers lift the bound for 3 s, and 30 calls a second get through, of 31 before.

**Tests.** `TestAFrozenNodeIsHedgedInTimeAfterEarlierTrouble`, `TestCallsThatAreAllSlowAreNotHedged`.

**Cost.** A client that calls a slow cluster less often than every 3 s hedges each call. A spent budget allows one more hedge a second.

Behind nginx on one busy core, the first form fell into [a storm](waits-made-a-storm-of-handshakes.md#what-remains) in 10 runs of 17, and the older packages in none of 13. Later, on busier cores, the present form and the older packages both did.

## While answers are slow

A client whose answers were slow just now still hedged late. With flushes of 200 ms and two nodes frozen, 11 of 240 calls took up to 3.4 s: twice the 90th percentile for the first node, and twice that for the second.
Now the second hedge waits no longer than the first. For the delay itself, three rules were tried against both cases, with Python clients before mock nodes
(`go test ./sdk/conformance -run - -bench Hedges -benchtime 1x`). Each figure is one run.

| the delay while answers are slow | late calls of 330 to 420, as two slow nodes freeze | calls a second on a full link that carries 15 | the same with a second of jitter |
|---|---|---|---|
| twice the 90th percentile, as before | 8 | 15.0 | 14.9 |
| 1.1 times the 90th percentile | 0 | 12.3 | 12.2 |
| 1.1 times the longest of the last 64 | 0, 0 | 15.0, 13.3 | 13.7, 13.3 |
| **that, or 1.5 times their median if more** | 0, 0, 0 | 15.0, 15.0, 15.0 | 14.7, 14.7, 14.8 |

On a full link all calls take about as long, so a few needless hedges push the rest over any tight limit. The median leaves room for that. Slow flushes spread the latencies, and there it costs nothing.
A probe could tell a frozen node from a slow one, but not behind a balancer that picks a node for each request, so that was not built.

## The third node

After one answer of 1.3 s, a call asked a second node after 1.44 s and a third after 2.87 s. Now the third is asked by 1.7 s. Hedges that come later than that are hurried less and less, since their calls are late anyway.
The benchmarks then gave no late call of 416, and 14.9 and 14.8 calls a second on the full link, as before. `TestTwoFrozenNodesAreHedgedInTimeJustAfterASlowAnswer` shows it.

## What remains

After an answer of over 1.6 s, or while the third node is slow too, two frozen nodes can cost a call over 2 s. No timer can tell those from slow answers any sooner.

Probes were then tried, in Python. A call whose node had sent nothing for 0.5 s probed all nodes, and was hedged 0.2 s later if only others had answered. With answers of 0.8 to 1.15 s and two nodes frozen,
3 calls of 195 were late, in place of 41 of 162. But on the full link, which here carried the probes too and took as long over each as over a call, 1.5 calls a second got through in place of 14.9. That is worse than a late call, so it was not kept.

A first form of the benchmark filled the link at once, under clients that had seen only quick answers. With the old rule and the first new one alike they got 1.3 to 1.4 calls a second for 30 s. Each client has 50 hedges saved up, and
that mock link also carries every request that was given up, which a real one would not. It was not looked into further.
