# A removal could take the last spare copy of a decision with it

**Found by** a reader of the loss's code.

**How it showed.** A member was behind, and a node that had its missing decisions was removed. The other disks of the group were then lost. `accept-loss` did not ask a node that has left, and rivals won those slots.

**Cause.** A removal ended as soon as the new holders voted. The decisions were then on a majority, like any, but not on every member.

**Fix.** While the leaving node answers, its removal also waits until each member of its groups that answers, [voting or not](a-removal-overlooked-a-rebooted-member.md), has copied [the heir](a-removal-believed-an-old-page.md) or a majority since the hand-over (`node/removal.go`).

**Test.** `TestARemovalWaitsUntilTheMembersInReachHaveTheLeaversDecisions`.

**Cost.** A removal ends later by one round of repair, or by as long as a member needs to catch up. To stop the leaving node ends that wait. A member of 0.1.0 counts as down.

**What remains.** If a member is down, or cannot copy, the removal ends without it. Should every other disk of the group be lost before it has caught up, only the removed node has the decision.
The loss therefore [looks for that node](accepted-loss-overlooked-a-removed-node.md).

**Since then.** A removal [no longer waits for the other members](../moving-a-seat.md#what-replaced-it), since the new holder has every decision.
