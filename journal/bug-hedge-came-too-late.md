# One frozen node cost a package's call three seconds

**Found by** a tester of the clients.

**How it showed.** The nodes stood still for 1.5 s, and ten seconds later one was frozen. Up to 8 of 20 calls took 3 s, and with two frozen up to 18.

**Cause.** A call was hedged after twice the 90th percentile of the last 64, with no bound. And after an outage that had spent the budget, it was not hedged at all.

**Fix.** As in Go, the delay is at most half a second more than the round trip, and here the upload too. Once a second, an answer leaves the budget enough for one hedge.
The longest of those calls now takes 0.5 s, and with two frozen 1.5 s.

At first that bound always held. Another tester had forty clients fill one link, and the hedges halved what got through. So slow answers lift the bound for 3 s, and 30 calls a second get through, of 31 before.

**Tests.** `TestAFrozenNodeIsHedgedInTimeWhateverCameBefore`, which since then waits promise 4's five seconds after the slow answer, and `TestCallsThatAreAllSlowAreNotHedged`.

**Cost.** A client that calls a slow cluster less often than every 3 s hedges each call. A spent budget allows one more hedge a second.
