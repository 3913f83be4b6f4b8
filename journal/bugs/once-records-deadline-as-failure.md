# Go's `once` recorded a deadline as a failure

**Found by** the review of 0.1.0.

**How it showed.** An action that the caller's deadline ended was recorded for ever as failed, in 17 of 100 runs,
although the bank had paid.

**Cause.** `Once` asked only `ctx.Err()`, which is still nil when a socket or gRPC meets the same deadline first.

**Fix.** It reads the clock too. And in all four languages a timeout anywhere in the action's error abandons the run,
also one of the action's own, or of its wait for a slot.

**Test.** `TestAnActionThatWasCutShortOrWhoseResultIsTooLargeRecordsNothing`,
`TestOnceRecordsAFailureOnlyIfTheActionFailed`.

**Cost.** A run that timed out and did nothing now needs a takeover.
