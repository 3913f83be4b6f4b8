# One imported time broke every export

**Found by** the review of 0.1.0.

**How it showed.** After an import of `9999-12-31T23:59:59-05:00`, every export failed, and a listing was a `200` with no body.

**Cause.** In UTC that is the year 10000, which JSON cannot carry. The server ignored the encoder's error.

**Fix.** An import refuses such a time. One that is stored already is exported and listed as the end of the year 9999. An
answer that cannot be encoded is a `503`.

**Tests.** `TestADecisionWithAnyTimeCanBeExportedAndImported`, `TestALineThatLeavesRoomForAGuessIsRefused`.

**Cost.** Such a stored time is shown up to a day early.
