# A tenant over its rate stalled its neighbour behind a load balancer

**Found by** the review of 0.1.0.

**How it showed.** Behind the shipped nginx, 189 of a neighbour's 200 calls failed or were late.

**Cause.** The node paused or closed the flooder's connection, and the balancer gave that to the next caller. The debt that set the
pause had no bound.

**Fix.** In HTTP/1.1, which both shipped balancers speak to the nodes, the refusal itself is held back instead. The debt is at most 10 s.
A connection in HTTP/2 is still [paced](flood-began-unpaced.md) until a second identity is seen on it. nginx keeps 2,048 idle connections
and not 256: after a stall it closed the rest, and their new handshakes stalled it again.

**Test.** `TestAFloodersRefusalDoesNotHoldUpTheNextCallerOnItsConnection`, `TestAFloodIsNotPaidForLongAfterItsEnd`.

**Cost.** A flooder's request holds its 16 KiB, and a connection of the balancer, for up to 10 s. A balancer that
is itself short of processor or connections still delays everybody.

**Behind HAProxy** 2,000 flooding connections still cost the neighbour up to a quarter of its calls. HAProxy keeps no idle connection to a node once a fifth of its
descriptors are in use, and drops half of the rest every 5 s. So it made 750 handshakes a second, its checks timed out, and it took the nodes for dead.
The shipped file now keeps them (`TestHAProxyKeepsItsConnectionsWhileManyRequestsAreOpen`), at the cost of more idle connections. Held to one thread on
a core that it shared, HAProxy still fell behind on the flooder's own handshakes, and then failed everybody.
