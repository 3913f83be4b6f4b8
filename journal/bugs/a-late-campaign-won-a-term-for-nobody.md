# A late copy of a campaign won a term for nobody

**Found by** a model-run test of the clients.

**How it showed.** A node froze for a second, with a standby's first request. The standby won by a later one, and resigned. The node woke, and 9 of 40 elections had no leader for a whole lease.

**Cause.** All four clients drew a new token whenever they were told that another leads, although a copy with the old one was still out.

**Fix.** A campaign keeps its token until a node says that it is spent, and a token begins at most one term. The campaigner also asks again after every change, so it takes up a term that a late copy has won.

**Test.** `TestACampaignTakesUpTheTermThatALateCopyHasWon`, in the conformance suite.

**Cost.** One more request of each standby when a rival wins before it has seen the vacancy.

A caller of the proxy may leave after a `200`, which took [another fix](the-proxy-won-a-term-after-200.md).
