# Void claims were listed as in progress

**Found by** a model-run test of `once` under overload.

**How it showed.** After an overload with freezes, `once list --open` had 16 of 22,550 names in progress for ever, while a `GET` called each one released.

**Cause.** A claim that wins after its withdrawal is released only by the next begin. A look reads the slot of the withdrawal, and the listing did not.

**Fix.** The listing reads that slot for each run in progress, in one batch for a page. If it is decided, a node is asked, since a takeover is never void.

**Test.** `TestAVoidClaimIsListedAsReleased`. **Cost.** One more read for each run in progress, beside the 17 that it took.
