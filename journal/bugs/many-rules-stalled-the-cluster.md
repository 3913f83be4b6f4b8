# Two hundred retention rules stalled a healthy cluster

**Found by** a model-run test of the books.

**How it showed.** When the rules stepped together, proposals for other names were refused, and nodes took each other for down.

**Cause.** Each rule ran its own step in every group, and each of those probed the other seats with all the closed spans so far. The work grew with the square of the rules.

**Fix.** One step serves all rules. It takes 32 spans at a time through the groups, and they share their probes, sweeps and flushes.

**Test.** `TestManyRulesShareTheTrafficOfAStep`.

**Cost.** The last of 200 rules steps about ten seconds after the first.
