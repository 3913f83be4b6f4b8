# The hedges of a large batch fill a slow uplink

**Found by** a tester of the clients.

**How it shows.** At 2 Mbit/s one plain request carries a batch of 1 MB in 4.3 s. Python's was never answered, and the other packages had the same rule.

**Cause.** A request was hedged after 0.15 s however large it was, so several copies went up together. None arrived within the node's 10 s.

**Fix.** To give a request of 1 MB time for its upload would make a frozen node cost it seconds on a quick link. So [a batch's parts begin small](../packages-in-ordinary-set-ups.md#batches), and each gets up to 0.6 s.

**Test.** `TestTheHedgesOfALargeBatchDoNotFillASlowUplink`. **Cost.** A frozen node delays a large part by that much more.
