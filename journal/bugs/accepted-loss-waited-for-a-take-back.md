# `accept-loss` and a holder that was taking its seat back waited for each other

**Found by** a tester of the fixes to `accept-loss`.

**How it showed.** With a minority down, a node was added, never came, and was removed. A majority of the disks was then lost. With every member up, `accept-loss` never took effect in a quarter of the groups.

**Cause.** The loss waited for the old holder to claim its seat in the new term. That one went on voting in its old term until the others were a majority without it, which needed the loss.

**Fix.** The holder also restarts in the new term once another seat's page says that a loss has been accepted (`dispensable` in `node/seating.go`).
The loss cannot go on in the old term instead: the newcomer [may have voted in a later one](accepted-loss-left-a-removed-newcomer-its-vote.md).

**Test.** `TestALossTakesEffectBesideAHolderThatTakesItsSeatBack`.

**Cost.** If a loss is accepted needlessly in a group that has a bare majority with such a holder, the group pauses while that catches up.
