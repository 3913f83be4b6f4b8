# Two changes of members never ended

**Found by.** A model-run test of fleets.

**How it showed.** A founder was replaced before its groups had formed, and they never did. And three new holders died in turn, so that the first left the map. After a loss of power the group waited for it, and `node lost` refused its name.

**The cause.** A group forms only with all its founders, and a change did not look at that. A replica keeps the notice of a new holder even after that node has left.

**The fix.** A founder's removal is refused while a majority of one of its groups answers, and all of those are blank. `node lost` takes a removed node.
The map does not say which removed node had which id, so if there are several, the node goes by the number that the status shows.

**The test.** `TestAFounderCannotLeaveAGroupThatHasNotFormed`, `TestARemovedNodeIsSaidToBeStoredAsLostOnlyIfItIs`.

**The cost.** A removal takes one more round of questions.

## What remains

If a founder is gone for good before its groups form, the cluster must be made anew.
