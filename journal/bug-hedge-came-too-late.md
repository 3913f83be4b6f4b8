# One frozen node cost a package's call three seconds

**Found by** a tester of the clients.

**How it showed.** The nodes stood still for 1.5 s, and ten seconds later one was frozen. Up to 8 of 20 calls took 3 s, and with two frozen up to 18.

**Cause.** A call was hedged after twice the 90th percentile of the last 64, with no bound. And after an outage that had spent the budget, it was not hedged at all.

**Fix.** As in Go, the delay is at most half a second more than the round trip, and here the upload too. Once a second, an answer leaves the budget enough for one hedge.
The longest of those calls now takes 0.5 s, and with two frozen 1.5 s.

At first that bound always held. Another tester had forty clients fill one link, and the hedges halved what got through. So slow answers lift the bound for 3 s, and 30 calls a second get through, of 31 before.

**Tests.** `TestAFrozenNodeIsHedgedInTimeAfterEarlierTrouble`, `TestCallsThatAreAllSlowAreNotHedged`.

**Cost.** A client that calls a slow cluster less often than every 3 s hedges each call. A spent budget allows one more hedge a second.

Behind nginx on one busy core, the first form fell into [a storm](bug-waits-made-a-storm-of-handshakes.md#what-remains) in 10 runs of 17, and the older packages in none of 13. Later, on busier cores, the present form and the older packages both did.

## What remains

A client whose answers were slow just now still hedges late, as it did before. With flushes of 200 ms and two nodes frozen, 11 of 240 calls took up to 3.4 s.
`TestKnownIssueAFrozenNodeIsHedgedLateJustAfterASlowAnswer`
