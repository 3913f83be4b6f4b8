# Express stored an outer timeout's answer, and stopped a pipe at a hang-up

**Found by** a model-run test of the middleware.

**How it showed.** A timeout before the middleware answered `429` or `200` while the handler paid, and every retry got that answer. A `pipe` into the response stopped when the caller hung up, with its source half read.

**Cause.** All steps share one response object. A write outside the handler's asynchronous context was doubted only if it had a status of 5xx or `408`, since a handler's callbacks lose that context too. And the response's `close` ends every pipe into it.

**Fix.** The context of a request with a key is marked as it arrives, through Node's diagnostics channel, so an outer step's timers and promises are known as such. An answer from one of those, or straight from any timer that no handler has set, is stored as the `500` of a failed handler, whatever its status. So is one that ends a response which the handler had begun.
A timeout behind the middleware has the handler's context. It is known by a `408`, `503` or `504` straight from a timer, or by the mark of `connect-timeout`.
After a hang-up the response stays open to the handler until it has ended, and drops what is written, as in Go and Python. Outer steps get their `close` at once.

To doubt every write that lacks the handler's context was not built: drivers with callbacks would lose each result. To give the handler a response object of its own is not possible, since the router keeps the first.

**Test.** `TestExpressStoresNoAnswerOfAnOuterTimeout` and `TestAPipeIntoAnExpressResponseOutlastsAHangUp`.

**Cost.** A handler that answers straight from a timer of the whole program is replayed as `500`. With a key, a handler no longer hears of a hang-up from its response, but only from the socket.
A timeout that many requests share, and that answers after an `await` with a status below 500, still cannot be told from a handler that answers from a shared queue.
