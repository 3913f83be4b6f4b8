# The checker blamed sound learners

**Found by** a model-run test of the checker.

**How it showed.** `verdict check --move --steps --paged --tables` reported a panic after two steps. With `--back --seal --progress` it said that a learner did not vote, while the learner rightly waited for a seat that was away.

**Cause.** The model decoded its own map as a replica's message, to see whether it was a table. And a calm excused the move of a learner that cannot copy a majority, but not its vote.

**Fix.** A node looks for a map first. One rule says whether a learner can copy, for its move and for its vote. Such a learner must still answer its requests. The ladder now has learners that take tables.

**Test.** `TestALearnerTakesTables`, `TestALearnerThatCannotCopyAMajorityOwesNoVote`.

`--slots 2 --prompt` raised a false alarm too, with exit 1. It had the goal of two slots in one batch, which prompt flushes rule out, and no longer has: `TestTwoSlotsNeedShareNoBatchIfEachWriteIsFlushedAtOnce`.

**Cost.** None.
