# Healing and regrouping filled the disks of sound nodes

**Found by.** A model-run test of fleets.

**How it showed.** A group held one large chain. Healing gave its seat to one node after another, each of which filled its disk and stopped voting in all its groups. Regrouping did the same with no fault at all, and `heal-after off` did not end it.

**The cause.** Healing looked at no node's room, and regrouping took the learner's own average for a group's size. A learner copied until the disk was full. One that was dropped kept its copy until the dead node's seat was healed.

**The fix.** [A move needs room for its group](../room-for-a-move.md).

**The test.** `TestHealingGivesASeatOnlyToANodeWithRoomForItsGroup`, `TestALearnerThatRunsOutOfRoomIsDroppedAndFreesItsCopyThoughAHolderIsDead`, `TestTurningHealingOffEndsABatchAndNoOtherMove`.

**The cost.** A plan takes one more round of questions. A node with less than 1.25 GiB free, or three eighths of a small disk, gets no new seat.
