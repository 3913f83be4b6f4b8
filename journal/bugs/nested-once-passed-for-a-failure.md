# A nested `Once` passed for a recorded failure

**Found by** a tester of the clients.

**How it showed.** A Go action called `Once` for a step, and returned its `FailedError`. The outer run could not be recorded, yet its error passed for a `FailedError`. A takeover then recorded a result.

**Cause.** `NotRecordedError` and `FailedError` unwrapped to the action's error, and so also to errors that mean something else when `Once` returns them.

**Fix.** Both hide the client's own errors, as an abandonment already did. The packages' exceptions are told apart by their own type, and were not affected.

**Test.** `TestTheErrorOfAnActionsOwnCallDoesNotPassForThatOfOnce`.

**Cost.** To test a failed action's error for `ErrDenied` or the like, use `FailedError.Err`.
