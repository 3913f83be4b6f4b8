# A Go client with few connections stayed with two frozen nodes

**Found by** a model-run test of the clients.

**How it showed.** With `WithMaxConnections(0)`, every call failed while the two connected nodes were frozen. Two nodes that were cut off had the same effect.

**Cause.** A silent stream stays open, so that it works as soon as its node wakes. It counted against the limit, so no other endpoint was dialled.

**Fix.** For each endpoint that is silent or refuses calls, one more may be dialled. Once more streams work than the limit allows, the surplus is closed.

**Tests.** `TestAClientWithFewConnectionsGetsPastTheNodesThatHaveThem`. The three packages have no such limit.

**Cost.** In an outage such a client may be connected to all of its endpoints.
