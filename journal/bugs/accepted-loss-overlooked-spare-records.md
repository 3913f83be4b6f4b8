# `accept-loss` overlooked the records of a node without a seat

**Found by** random runs of changes of members.

**How it showed.** In one of 600 random runs of changes of members, restarts and lost disks. A newcomer had copied a group, and was removed before its claim. It was up, with the
last copy of a decision, and after `accept-loss` a rival won that slot. The same went for the records that an old holder keeps after a hand-over, as a copy of last resort.

**Cause.** Only replicas answered pulls, and those nodes run none.

**Fix.** If a seat of the group has ever changed hands, an accepted loss also pulls from each neighbour in reach that has no seat there. That node answers from its store
(`answerSpare` in `node/bypassed.go`). The records are salvaged, so they prove nothing and no quorum counts them.

**Tests.** `TestALossKeepsWhatARemovedNewcomerHasThatNeverClaimed`, `TestALossKeepsWhatIsLeftOfASeatThatWasHandedOver`.

**Cost.** In a cluster whose members have changed, the loss waits for any neighbour in reach whose store is not open, or that runs 0.1.0 and cannot answer the question. The `503` names it.

**What remains.** That fix missed [damaged files and strangers](accepted-loss-overlooked-strangers-and-damaged-files.md) at first.

Old votes are copied too, since one may be the last trace of a decision. One from before an earlier loss [no longer outranks a later winner](a-ballot-outlived-an-accepted-loss.md).
