# The mended middleware erred in three new ways

**Found by** a model-run test of the fixes, which had brought them in.

**How it showed.** A WSGI wrapper that repeated a request with the same environ made one key pay twice. A Go handler that returned in silence at its deadline was replayed as an empty `200`. In Express a handler's own `503`, from the callback of a shared connection, was replayed as `500`.

**Cause.** The mark of a request that is being served outlived its handler. Go's handlers now keep their deadline, and silence means `200`. Such a callback has lost its handler's context.

**Fix.** The mark lasts only while the handler runs, in Express too. A Go handler that writes nothing after its deadline is stored as failed, unless it had given an error or a length. In Express a write from a connection's callback counts as the handler's.

**Test.** `TestTheMiddlewareStoresOnlyWhatTheHandlerHasAnswered`, `TestAGoHandlerThatGivesUpAtItsDeadlineHasNotSucceeded` and `TestExpressSharesItsRequestAndResponseWithOuterSteps`. **Cost.** A Go handler that has written its whole success before its deadline, and returns after it, is replayed as `500`. So is a `5xx` that an Express handler writes from a shared timer.
