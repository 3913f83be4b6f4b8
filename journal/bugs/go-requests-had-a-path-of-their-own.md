# The Go client's chains, claims and `once` lacked what proposals have

**Found by** model-run tests of the clients and of the limits.

**How it showed.** Appends and claims failed once the endpoints were down, or behind one balancer with a frozen node. The proxy held a wait to its end though its answer was there. A page was never read at 1.5 Mbit/s. After a short freeze the client opened sockets until it had none left.

**Cause.** Those calls had a second transport, with one endpoint, no window, and a hedge by the clock alone.

**Fix.** [They go the way of proposals](../one-way-to-the-nodes.md), and that transport is gone.

**Test.** `TestEveryKindOfCallOutlivesTheGoClientsEndpoints`, `TestARequestIsHedgedBehindOneBalancer`, `TestTheProxyGivesNewsAtOnceThoughTheNodeOfItsWaitIsFrozen` and `TestAChainIsReadOverASlowLink` in the conformance suite, and `TestABacklogOfRequestsOpensFewConnections`.

**Cost.** More connections, and one more request when a caller waits and there is no news yet.
