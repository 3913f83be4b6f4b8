# A flood in HTTP/2 was begun before it was slowed

**Found by** the review of 0.1.0.

**How it showed.** A tenant with a rate of 100 took its neighbour's p99 from 3 ms to 22 to 42, in some runs and not in others. Counted at the node, a flooder
that is allowed 350 requests a second had 275 begun in its first 0.12 s, and 633 in 0.39 s.

**Cause.** A connection was paused only by the handlers of refused calls, and beneath TLS. By the time that they ran, `net/http` had
begun whatever it had read, and one TLS record can hold a thousand requests. With fewer threads (`83e3386`) handlers run later, which
would explain the regression; that was not shown. And calls that were also forbidden, batches and other routes paused nothing.

**Fix.** The reader asks the identity's limiter before each request, above TLS (`server/tenant.go`). A connection begins 16 requests
until one has shown whose they are, also if it has a certificate. A batch counts by its size.

**Test.** `TestAFloodInHTTP2IsReadNoFasterThanItsRateAllows`.

The first fix had two faults, both shown on a node. It took two pauses minutes apart for one long flood, and closed the connection
(`TestTwoPausesFarApartAreNoLastingFlood`). And behind a balancer that speaks HTTP/2, it counted strangers' requests as those of the identity
that shared their connection (`TestStrangersOnAnIdentitysConnectionDoNotSpendItsIntake`). Now each of those pays for the next request.

**Cost.** For an identity with a rate, all requests in HTTP/2 count towards that rate and 250 more a second, such as those for metrics. On any new
connection with TLS, the seventeenth request waits until the first has reached its handler.

**Connections that cannot be paused.** A flood with two identities on a connection, or with no valid credential, was not slowed at all. So to revoke a flooder gave it more of the node.
A pause would stop everybody on a load balancer's connection. The node holds the answers instead, which slows only their own callers (`TestAFloodInHTTP2IsPacedWithTwoIdentitiesOrNone`).
Without a credential that lasts a second at most, since a client whose token was replaced needs its `401` to load the new one. An attacker who does not wait for answers, or asks for `/readyz`, is not slowed.

**What remains.** On twelve cores that nodes and callers shared, the neighbour's p99 still grew 2.1 to 2.4 times in four runs, so `TestKnownIssueAFloodingTenantSlowsItsNeighbour` stays. How much of that is the
flooder's own process is not known: in the runs with pinned nodes, the machine was so busy that the p99 with no flood was 19 and 88 ms.
