# A node that had been starved kept callers out

**Found by** a model-run test of the nodes. No release had it.

**How it showed.** One of three nodes was dead, and another was short of processor time for 4 s. For up to a minute afterwards, over half of 400 calls a second on new TLS connections got no decision in 2 s there, though its cores were idle.

**Cause.** [A starved node](../a-slow-node-only-votes.md) stays so for a minute, since Go clients gain nothing by its return. It also rationed its handshakes for that long, and other callers are not told to keep away.

**Fix.** It rations them only until a second after it was last slow or crowded. A second test still saw up to 2,473 calls of 4,000 late on cores that other work filled, so it now rations only those of Go clients, which have a queue of their own.

**Test.** `TestAStarvedNodeShakesHandsAgainAsSoonAsItIsWell` and `TestAStarvedNodeSpendsATenthOfItsTimeOnTheHandshakesOfGoClients`.

**Cost.** A crowd of other callers can take a starved node's time with handshakes, as in 0.4.0. With the third queue, half as many hellos again may wait.
