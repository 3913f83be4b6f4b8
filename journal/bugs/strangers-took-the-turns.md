# A flood without a credential got a turn for each connection

**Found by** the review of 0.1.0.

**How it showed.** Beside 200 connections without a credential, a caller had 1,009 reads of 200,000.

**Cause.** All connections in HTTP/2 took turns in one line.

**Fix.** Connections that have shown no credential have a line of their own.

**Tests.** `TestAllStrangersTogetherGetTheTurnsOfOneCaller`.

**Cost.** None for callers.

## What remains

A flood that does not wait for its answers can be slowed only by not reading it. But a balancer may put a tenant's request behind it on the same connection, and a node has no proof of which
connections are a balancer's. `TestStrangersOnAnIdentitysConnectionDoNotSpendItsIntake` demands that such a connection is read at once, and `TestKnownIssueAFloodInHTTP2CanEvadeItsPace` that it is not. We keep the first.

We also tried holding a connection's probes beyond 20 a second, and that paced a flood of them. It was taken back: the manual promises that a probe is never held, a balancer's connection carries the probes of many clients,
and a flooder need only stop waiting.
