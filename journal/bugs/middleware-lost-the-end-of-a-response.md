# The middleware lost the end of a response

**Found by** a model-run test of the clients.

**How it showed.** Go replayed a response without its trailers, so a decline passed for a clean `200`. In Express, a handler that threw after it had answered cost its caller the response.

**Cause.** Trailers were never stored. Express destroys the connection of such a handler, and the response was still held back.

**Fix.** Go and Express store trailers among the headers, and name them in `trailer`. Express closes the connection after the response.

**Test.** `TestTheMiddlewareStoresOnlyWhatTheHandlerHasAnswered` and `TestExpressSharesItsRequestAndResponseWithOuterSteps`. **Cost.** None.
