# Claims and waiters passed the rate limit

**Found by** a model-run test of the guards.

**How it showed.** At a rate of 100, forty claims that came together won 15,000 names in 2 s. Waiters of `once` with a short `take_over_after` took three cores of the nodes, and were never limited. A refused trim was not slowed at all.

**Cause.** A claim was let in as one call, and its other names were charged after its wait. Nobody paid for a waiter's repeated looks. A trim did not pass the gate.

**Fix.** The whole cost is charged as the call is let in. A waiter looks again only when its identity may: looks have a limiter of their own, with the same rate. One claim of the forty now wins, and beside 10,800 waiters another tenant's median was 3.4 ms, against 70 to 184.

**Test.** `TestEveryRecipeIsChargedAndAClaimForEachNameBeforeItsWork` and `TestWaitersLookAgainNoFasterThanTheRateAndKeepOutNoCall`. **Cost.** An identity whose waiters would look more often than its rate sees a silence later.
