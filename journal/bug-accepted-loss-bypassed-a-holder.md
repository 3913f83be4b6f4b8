# `accept-loss` lost what an earlier holder of a seat had

**How it showed.** A newcomer claimed a seat and died, and the other two disks were lost. The old holder was up, with every decision. After `accept-loss`,
rivals won them all. The checker found a second case: a change was called off after its newcomer had voted, and a decision that only the newcomer held was lost.

**Cause.** An accepted loss reached earlier holders only by way of the newest. In the first case that was gone. In the second it had not yet heard of the
newcomer, so it said that it lacked nothing.

**Fix.** If the word does without a seat, the node first salvages the records of its earlier holders in reach, and only then gives the word to the
replica (`node/bypassed.go`). And an heir's copy does not count while it has not heard of a former holder that the copier knows of (`doubtHeir`).

**Tests.** `TestALossThatDoesWithoutANewcomerKeepsWhatTheOldHolderHas`, and the story `a_loss_waits_for_an_heir_to_hear_of_another`.

**Cost.** One more copy before such a loss takes effect. The checker does not drive that copy, which can only add records.

**What remains.** A removed newcomer is copied only if a surviving disk has heard of its claim.
