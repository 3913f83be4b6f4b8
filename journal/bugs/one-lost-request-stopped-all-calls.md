# Behind nginx, one frozen node stopped all of a package's calls

**Found by** a tester of the clients, and by the audit.

**How it showed.** With one node of five frozen, all calls of a Python, Node or Java client waited for 3 to 10 s. Up to 177 of 799 missed promise 4.

**Cause.** nginx sent a request down a kept connection to the frozen node, where no timeout applies. A hedge answered the call, but the first attempt timed out,
and that took the client's only endpoint down. Calls then waited for a single probe, which could meet the frozen node too.

**Fix.** A request's timeout takes an endpoint down only if its whole connection has been silent for 3 s, and otherwise makes it a suspect. That replaces Java's rule
for a probe behind a long reply. A probe is hedged after 0.5 s, and at doubling intervals.

The Go client has one stream, and pings it. But its next dial could meet a kept connection too, as could any caller's request, for 10 s.
[That is still open](nginx-keeps-a-frozen-connection.md).
HAProxy checks its nodes and ends their connections, so it needed no change.

**Tests.** `TestRequestsThatABalancerGivesToAFrozenNodeHoldUpNoOthers`, `TestAProbeThatABalancerGivesToAFrozenNodeIsHedged`.
`TestAClientLeavesTheDeadConnectionOfItsOnlyEndpoint` holds what must not change.

**Cost.** A silent endpoint gets three probes in place of one, and up to five on a new connection.
