# A coroutine passed for a lost result

**Found by** a model-run test of the clients.

**How it showed.** With Python's blocking client, `lambda fence: pay()` recorded *result lost* for ever if `pay` was a coroutine function. That says that the payment was made, and it never was.

**Cause.** Whatever an action returned counted as its success.

**Fix.** Something that must be awaited abandons the run, with an error that names the cause. A release would be wrong, since the action may have done something before it returned.

**Test.** `TestPythonsBlockingOnceRecordsNothingOfACoroutine`.

**Cost.** The name needs a takeover.
