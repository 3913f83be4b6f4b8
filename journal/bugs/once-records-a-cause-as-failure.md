# Go's `once` recorded a cancellation's cause as a failure

**Found by** a tester of the clients.

**How it showed.** An action posted a payment under a `context.WithTimeoutCause` of its own. The bank paid, the time ran out, and the run was recorded for ever as failed.

**Cause.** `net/http` then returns only the cause, which may be any error. The end of the caller's context was known already, whatever its cause.

**Fix.** An error of `http.Client` abandons the run. At first a refused connection did not. Another tester had the bank pay and then die, or redirect to a host that was down, and `net/http` reported only its second try.

**Test.** `TestARequestThatWasCancelledWithACauseIsNoFailure`.

**Cost.** In Go, a request that fails in any other way, even on a connection that was refused, now needs a takeover.

## What remains

An action may return the bare cause of its own context, as `context.Cause` or the read of a response's body gives it. That is the very value that an action returns to say
that it failed, and Go gives a context no view of those made from it. To abandon on every error would leave no way to record a failure.
That ended when [a failure had to be declared](../doing-something-once.md#the-action-declares-its-failure).
