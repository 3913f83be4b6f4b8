# `accept-loss` took a late page for a recent copy

**Found by** a reader of the loss's code.

**How it showed.** In a test. A loss asked a node for a page, an heir claimed its seat, and the loss asked again. The answer to the first pull then arrived, and counted as a copy from after the claim.
So the loss could count an earlier holder as fenced that had never heard of the claim, and go on without what that had stored since.

**Cause.** A copy was dated by the latest pull, and a page does not say which pull it answers. A page of an earlier copy could also pass for one of the next.

**Fix.** Each new page is asked for under a number of its own, and is dated by the first pull with that number. A copy that thereby proves too old is made again.

**Test.** `TestALossDoesNotTakeALatePageForACopyThatWasMadeAfterAClaim`.

**Cost.** One more copy of a node that answers late while a seat is claimed. The messages are unchanged.
