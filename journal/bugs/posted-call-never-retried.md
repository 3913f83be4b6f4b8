# Go never repeated a posted call

**Found by** the review of 0.1.0.

**How it showed.** Behind a proxy that drops `Upgrade`, a call that met a frozen node lasted until its caller gave up.

**Cause.** A posted call had no limit, and pings went to other nodes.

**Fix.** It has 3 s, plus its wait. Then all calls in flight at that proxy are made again, under their keys.

**Test.** `TestACallThatABalancerHasGivenToAFrozenNodeIsMadeAgain`.

**Cost.** The other calls are repeated too, after a pause of 200 ms.
