# The Go middleware replayed a payout that its deadline had cut short

**Found by** a model-run test of the middleware.

**How it showed.** Behind `http.TimeoutHandler`, a handler paid invoices, wrote a line for each, and looked at its context in between. It stopped after four of ten, and every retry got a clean `200`.

**Cause.** Any write after the deadline was taken for proof that the handler had finished. But a deadline nearly always passes during the work, and so before one more write.

**Fix.** The handler's context counts how often it is looked at. After the deadline, a success without a stated length is stored only if the handler never looked, or if it called `WriteHeader` only then, wrote no body, and looked no more.
At first such a late status was believed with a body too. But a wrapper for logging calls `WriteHeader` for a handler that has declared nothing.
The other middlewares give a handler no deadline.

**Test.** `TestAGoHandlerThatGivesUpAtItsDeadlineHasNotSucceeded`.

**Cost.** A handler that uses its context, and still succeeds after its deadline with a body of no stated length, is replayed as `500`.
