# Checking a large batch stopped the renewals of `once`

**Found by** a model-run test of the clients.

**How it showed.** A Python action proposed a million slots at once. Its claim of 3 s ran out, and the action ran twice.

**Cause.** Python and Node checked every call of a batch, and drew its key, in one turn of the event loop that also renews claims.

**Fix.** They do that in steps, between which the loop runs. An invalid call still stops the batch before anything is sent. Go and Java check on the caller's own thread.

**Tests.** `TestCheckingALargeBatchDoesNotHoldTheEventLoop`.

**Cost.** The values of a large batch are copied over several turns, so they must not be changed while the call lasts.
