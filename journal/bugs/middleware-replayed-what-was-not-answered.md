# The middleware replayed what its handler had not answered

**Found by** a model-run test of the middleware.

**How it showed.** All four replayed a response that was cut short as a clean `200`. In a mounted ASGI application, account 2's payout got account 1's receipt. Express stored an outer timeout's `503` while the handler paid. A repeated upload got `422`.

**Cause.** A stated length was dropped and never compared. ASGI's `path` lacks a mount's part. Express has one response object for all steps. An upload's boundary is drawn anew for each try.

**Fix.** A body without its stated length is stored as the `500` of a failed handler. The path comes from `raw_path`. An upload is known by its parts, and failing that by its bytes, as 0.4.0 stored it.
In Express a `5xx` or `408` that is written outside the handler's asynchronous context is stored as that `500` too. Any other status is taken for the handler's, since callbacks of pooled connections lose the context.

**Test.** `TestTheMiddlewareStoresOnlyWhatTheHandlerHasAnswered` and `TestExpressSharesItsRequestAndResponseWithOuterSteps`. **Cost.** A mounted ASGI application's keys from before the upgrade get `422`.
Both [the uploads](an-old-instance-refused-a-repeated-upload.md) and [the timeouts](express-stored-an-outer-timeout.md) were mended again later.
