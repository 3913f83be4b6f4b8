# The hedges of a large batch fill a slow uplink

**Found by** a tester of the clients. **It is open.**

**How it shows.** At 2 Mbit/s one plain request carries a batch of 1 MB in 4.3 s. Python's was never answered, and the other packages have the same rule.

**Cause.** A request is hedged after 0.15 s however large it is, so several copies go up together. None arrives within the node's 10 s.

**Not tried.** To give a large request time for its upload before the first hedge would make a frozen node cost it seconds on a quick link. The packages cannot see how much of it has arrived.

**Test.** `TestKnownIssueTheHedgesOfALargeBatchFillASlowUplink`. **Cost.** None, since nothing was changed.
