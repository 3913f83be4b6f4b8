# A crowd came back at one node, and was late

**Found by** the review of 0.1.0.

**How it showed.** With TLS and a core for each node, thousands of HTTP/1.1 requests took over 2 s in `far-outage` and `three-return`.

**Cause.** A balancer shuns the nodes that refused, so for a second the first that answers gets all callers: 8,500 requests, each of which holds a connection for 200 ms.
That made 6,500 dials at a core that computes some 1,400 handshakes a second. No order of service clears those in 2 s, and the storm rule made it longer.

**Fix.** While a crowd waits and promise 4 owes nothing yet, calls on the open connections are refused at once (`server/settling.go`). The connections are then free for the next calls,
and a balancer spreads the load again. The same outage made 1,200 dials.

**Tests.** `TestCallsMakeWayOnlyForACrowdOfTheirOwnAddressAndOnlyWhileNothingIsOwed`, `TestACallThatMakesWayIsToldOnlyWhatIsKnown`, `TestAMajorityIsNewOnlyIfThereHasBeenNone`, `TestOnlyABusyNodeLeavesACrowdOfDialsInTheKernel`.

**Cost.** About a thousand calls get `503` in the first second after such an outage, which might have been answered. That also holds for a node that has just started.

## Every run

Twelve cores of a machine whose others were full: the same handshake took from 0.3 to 0.9 ms, and **only large differences count.** Each pair is owed answers missed, and requests over 2 s at a
running node. For `bench --deployed`, it is late proposals. † says that the recorder left requests unsent. Runs of one build are in order.

| build | |
|---|---|
| base, parent | `8674c9a`, and the commit before j |
| a to e | No storm rule, and no dial dropped. a: a pause after each handshake (pace, mul), or few unanswered at once (win). b: both, by address, closing after 3 s at first. c: calls make way. d: hellos wait unparsed. e: a slow address is held for a second |
| f, g, x | With the storm rule, a share of the idle processor (spare), and a woken node closes its crowd (send). x yields after 16 accepts (pass) |
| h, i | Without the closing. i paces the accepted hellos of a storm too, and adds nothing in its first second |
| j | Calls also make way in a storm, and for 4 s after a freeze. Callers that retry at once then made four times the retries |
| k | Calls make way for 2 s only |
| **l** | As it is: a busy node pauses at 256 hellos |

| scene | runs |
|---|---|
| `surge --clients all` | **base:** 152,563 / 17,253†. **j:** 228,255 / 57,622†. |
| `frozen-majority` | **base:** 1,385 / 5,094†. **j:** 686,225 / 137,281†; 0 / 10,575†. |
| `far-outage` | **base:** 3,127 / 16,208. **j:** 1,339 / 1,709. |
| `surge --clients all`, cut short | **a:** 105,253 / 30,310†. **a pace=2:** 107,870 / 20,591†; 102,890 / 33,217†. **a pace=2 rgc=1:** 86,083 / 21,344†. **a pace=2 mul=4 rgc=1:** 6,234 / 6,309. **a pace=2 mul=4:** 87,166 / 13,800†. **a win=8:** 0 / 0. **b:** 140,240 / 25,910†. **b poll=0:** 135,996 / 26,900†. |
| `surge`, cut short, without HTTP/1.1 | **a:** 0 / 0. |
| `far-outage`, last outage only | **a pace=2:** 0 / 4,609. **a win=8:** 921 / 8,073. **b:** 4,039 / 17,157. **b poll=0:** 4,923 / 18,753. **base:** 1,785 / 8,050. **c:** 0 / 0. **g:** 0 / 0. **k:** 0 / 0. **l:** 0 / 0. |
| `frozen-majority`, first freeze only | **a pace=2:** 0 / 3,518†. |
| `bench surge --http 1.1`, cut short | **base:** 0; 0; 0; 0; 0; 8,296; 1,947; 5,324; 838; 831; 0; 5,311; 0. **a pace=2:** 67,686. **a pace=2 mul=4:** 4,594. **a win=2:** 0. **a win=8:** 17,309. **a pace=2 win=8:** 0. **b:** 59,967. **b poll=0:** 58,504. **d win=16:** 2. **d win=4:** 1,058. **e poll=1:** 82,027. **e poll=0:** 89,440. **e poll=2:** 85,163. **e poll=1 hold=1400:** 73,310. **f spare=0:** 60,116; 199. **f spare=2000:** 74,151; 31,759. **f sq=1 spare=3000:** 83,596. **f take=0 spare=2000:** 6,604. **g:** 27,383. **x turns=0 pass=16:** 3,004. **h:** 49,065. **x pass=16 spare=0:** 1,923; 0. **x pass=16 spare=600:** 14,618; 549. **x pass=16 spare=2000:** 28,433; 28,944. **i:** 0; 25,681. |
| `regions-power-loss` | **b:** 4,419 / 4,419; 1,815 / 1,815. **j:** 4,151 / 4,151; 212 / 212. **base:** 0 / 0. |
| `peak-replace` | **b:** 0 / 531. **base:** 0 / 0. **j:** 0 / 0. |
| `regions-power-loss`, cut short | **c:** 512 / 1,431. **c share=100:** 3,405 / 5,202. **c share=800 win=16:** 1,531 / 2,547. **c share=800 win=4:** 0 / 86. **c share=800 fresh=1600 win=16:** 0 / 60. **base:** 0 / 0; 0 / 0; 0 / 0; 1,108 / 1,108. **d win=16:** 0 / 19. **d lobby=0 win=16:** 0 / 13. **d win=4:** 0 / 0. **e poll=1:** 311 / 1,002. **e poll=0:** 332 / 1,439. **e poll=2:** 210 / 1,272. **e poll=1 hold=1400:** 0 / 839. **g:** 9,187 / 9,173. **x pass=16:** 0 / 0. **x turns=0 pass=16:** 59 / 59. **x turns=0 crowd=48 pass=16 pause=1:** 5,486 / 5,486. |
| three frozen for 8 s, six recorders | **d:** 22,313 / 26,495. **f:** 11,155 / 25,003. **f take=0:** 35,656 / 40,251. **g:** 22,288 / 36,287. **base:** 13,724 / 8,391. **x turns=0 crowd=48 pass=16 pause=1:** 17,169 / 12,012. **x send=0 turns=0 pass=16:** 12,597 / 7,095. **x turns=0 pass=16:** 16,433 / 11,027. **base rate=2000:** 13,948 / 6,494. **x send=0 turns=0 rate=2000 pass=16:** 4,883 / 1,411. **x turns=0 rate=2000 pass=16:** 2,927 / 1,356. **j:** 15,577 / 9,331. |
| `bench frozen-majority --http 1.1` | **d:** 0. **j:** 8,907. **parent:** 0; 179. **k:** 78; 1,431; 3,466. **l:** 0; 0. |
| `three-return` | **g:** 0 / 0. **base:** 604 / 3,663. |
| `frozen-majority`, second freeze only | **j:** 0 / 2,537†. **base:** 0 / 3,848†. |
| `bench surge --http 2` | **j:** 0. |
| `slow-disks` | **j:** 0 / 389. |

j's first `surge` shared its cores with another test, and in its first `frozen-majority` the recorder stood still for 20 s.

**Still open.** A crowd that is owed its answers, as in `regions-power-loss` and the surge, and the crowd after a freeze. There the woken core is full for the whole seven seconds: about three of them go to the
backlog in HTTP/2, and it then computes 600 to 900 handshakes a second for some 9,000 dials. Closing those early gained nothing clear. The bound on two and four cores was not measured.
`TestKnownIssueACrowdWaitsAfterAFreeze`, `TestKnownIssueCallersInHTTP2AreLateAfterALongFreeze`, `TestKnownIssueASurgeInHTTP1IsLate`.
