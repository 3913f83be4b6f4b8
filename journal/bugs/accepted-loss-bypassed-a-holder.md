# `accept-loss` lost what an earlier holder of a seat had

**Found by** the checker, in the second case; who found the first is not recorded.

**How it showed.** A newcomer claimed a seat and died, and the other two disks were lost. The old holder was up, with every decision. After `accept-loss`,
rivals won them all. The checker found a second case: a change was called off after its newcomer had voted, and a decision that only the newcomer held was lost.
A third: every disk that knew of a removed newcomer's claim was lost, so nobody asked that node, though it was up and had the last copy.

**Cause.** An accepted loss reached earlier holders only by way of the newest. In the first case that was gone. In the second it had not yet heard of the
newcomer, so it said that it lacked nothing.

**Fix.** The node salvages the records of each seat's earlier holders in reach, and holds the loss back
until then (`node/bypassed.go`, and [a later fix](accepted-loss-missed-a-late-node.md)). And an heir's copy does not count while it has not heard of a former holder that the copier knows of (`doubtHeir`).
Whatever the word names, each leaving node in reach is salvaged too. One that runs no replica of the group [answers from its store](accepted-loss-overlooked-spare-records.md).

**Tests.** `TestALossThatDoesWithoutANewcomerKeepsWhatTheOldHolderHas`, `TestALossKeepsWhatARemovedNewcomerHasThoughNobodyKnowsOfItsClaim`,
`TestALossDoesNotWaitForARemovedNewcomerThatHasNothing`, and the story `a_loss_waits_for_an_heir_to_hear_of_another`.

**Cost.** One more copy before such a loss takes effect. The checker does not drive that copy, which can only add records.
There is a new question between nodes, which 0.1.0 cannot answer: a leaving node of that release that has no seat in the group must be stopped, as the `503` says.

**What remains.** A removed newcomer that is out of reach is named by the command only if a surviving disk has heard of its claim. Start it first.

**Since then.** `accept-loss` [was deleted](../deleting-online-recovery.md), and what was open here went with it.
