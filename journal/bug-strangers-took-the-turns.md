# A flood without a credential got a turn for each connection, and its probes no pace

**Found by** the review of 0.1.0.

**How it showed.** Beside 200 connections without a credential, a caller had 1,009 reads of 200,000. A loop that asked for `/readyz` was answered as fast as it
asked.

**Cause.** All connections in HTTP/2 took turns in one line. Probes were exempt from the pace without limit, so that no flood could get a node restarted.

**Fix.** Connections that have shown no credential have a line of their own. A connection's probes are exempt only up to 20 a second. A balancer's stay exempt,
since the packages judge a node by them.

**Tests.** `TestAllStrangersTogetherGetTheTurnsOfOneCaller`, `TestAFloodOfProbesIsPaced`.

**Cost.** None for callers.

## What remains

A flood that does not wait for its answers can be slowed only by not reading it. But a balancer may put a tenant's request behind it on the same connection, and a node has no proof of which
connections are a balancer's. `TestStrangersOnAnIdentitysConnectionDoNotSpendItsIntake` demands that such a connection is read at once, and `TestKnownIssueAFloodInHTTP2CanEvadeItsPace` that it is not. We keep the first.
