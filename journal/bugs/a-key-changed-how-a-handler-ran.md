# A key changed how a handler ran

**Found by** a model-run test of the middleware.

**How it showed.** After a hang-up, Express ran a refund without its body, and Python stopped a batch of payouts after a third. Express ran a handler whose request had timed out, left a key at `409` when a handler failed after a hang-up, hung a stream behind `compression`, and met its own claim on a second router. Go dropped its server's deadlines, and left uploads on disk.

**Cause.** Each middleware hid only the part of a hang-up that its author had thought of, and passed on a request that the server no longer knew.

**Fix.** Express keeps the body until it is read, releases a key whose request has been answered, and notices a failure on a dead socket. Python and Go let the handler write on. All four pass a request that they are serving already. Go keeps deadlines, and removes uploads.

**Test.** The two tests of [the replays](middleware-replayed-what-was-not-answered.md), and `TestAGoHandlerKeepsItsDeadlinesAndLeavesNoUploadBehind`. **Cost.** With a key, a handler that streams for ever no longer ends at a hang-up. In Express a `pipe` into the response still stops at one, and is stored as `500`.
