# Express stored an outer timeout's answer, and stopped a pipe at a hang-up

**Found by** a model-run test of the middleware.

**How it showed.** A timeout before the middleware answered `429` or `200` while the handler paid, and every retry got that answer. A `pipe` into the response stopped when the caller hung up, with its source half read.

**Cause.** All steps share one response object. A write outside the handler's asynchronous context was doubted only if it had a status of 5xx or `408`, since a handler's callbacks lose that context too. And the response's `close` ends every pipe into it.

**Fix.** The context of a request with a key is marked as it arrives, through Node's diagnostics channel, so an outer step's timers and promises are known as such. An answer straight from such a timer, or from a repeating one that no handler has set, is stored as the `500` of a failed handler, whatever its status. So is an error in that context. So is a timer's answer that ends a response which the handler had begun.
A timeout behind the middleware has the handler's context. It is known by a `408`, `503` or `504` straight from a timer, or by the mark of `connect-timeout`.
After a hang-up the response stays open to the handler until it has ended, and drops what is written, as in Go and Python. Outer steps get their `close` at once.

To doubt every write that lacks the handler's context was not built: drivers with callbacks would lose each result. To give the handler a response object of its own is not possible, since the router keeps the first.

**Test.** `TestExpressStoresNoAnswerOfAnOuterTimeout` and `TestAPipeIntoAnExpressResponseOutlastsAHangUp`.

**Cost.** A handler that answers straight from a repeating timer of the whole program is replayed as `500`. With a key, a handler hears of a hang-up from its response only 10 s later.

## What the first form broke

A model-run test of the fix found two faults. A hang-up was hidden without a bound, and writes never waited. So a stream that ends at `close` stayed at `409`, and an endless generator starved the event loop. Now each write yields, and wakes even those who wait behind `compression`, and a response that has begun is given up after 10 s.
And every answer from a promise of the outer context was doubted, which lost the receipts of handlers whose pool had connected during authentication.
A second reader found that the waking also called listeners which the handler had removed, so that a handler could repeat its steps. Only those that `compression` has taken, and that are not removed, are called now.

## What remains

A timeout that answers with a success after an `await` cannot be told from such a handler. Nor can one that many requests share, if it answers after an `await` with a status below 500, or in the callback of a shared connection.
And a handler's own error, or its answer from a timer, is replayed as `500` if its context is that of a connection which an outer step of the same request has opened.
