# A web server's page passed for a decision

**Found by** the review of 0.1.0.

**How it showed.** nginx said `200` and "down for maintenance", and all three packages took that for the value of every
slot.

**Cause.** They checked only the content type, and nginx's default is that of a value.

**Fix.** An answer counts only if it names the client's cluster. An endpoint that names none is passed over.

**Test.** `TestAnAnswerThatNamesNoClusterDoesNotCount`, `TestEveryReleaseIsUpgradedToThisSourceUnderLoad`.

**Cost.** The packages cannot use a node or proxy of 0.1.0, so those must be upgraded first.
