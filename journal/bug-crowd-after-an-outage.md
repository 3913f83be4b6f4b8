# A crowd came back at one node, and was late

**How it showed.** With TLS and a core for each node, thousands of HTTP/1.1 requests took over 2 s in `far-outage` and `three-return`.

**Cause.** A balancer shuns the nodes that refused, so for a second the first that answers gets all callers: 8,500 requests, each of which holds a connection for 200 ms.
That made 6,500 dials at a core that computes some 1,400 handshakes a second. No order of service clears those in 2 s, and the storm rule made it longer.

**Fix.** While a crowd waits and promise 4 owes nothing yet, calls on the open connections are refused at once (`server/settling.go`). The connections are then free for the next calls,
and a balancer spreads the load again. The same outage made 1,200 dials.

**Tests.** `TestCallsMakeWayOnlyForACrowdOfTheirOwnAddressAndOnlyWhileNothingIsOwed`, `TestACallThatMakesWayIsToldOnlyWhatIsKnown`, `TestAMajorityIsNewOnlyIfThereHasBeenNone`.

**Cost.** About a thousand calls get `503` in the first second after such an outage, which might have been answered. That also holds for a node that has just started.

## Every run
