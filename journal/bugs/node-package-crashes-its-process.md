# The Node package crashed its process

**Found by** a model-run test of the clients.

**How it showed.** SIGSEGV or SIGABRT, after `await client.propose(...); client.close()`, or about 2 s into an outage.

**Cause.** Node emits a stream's `end` while nghttp2 is parsing that frame, and runs promise callbacks there too. The package called
`session.destroy()` at that moment, from the caller's `close()` or from its own probe. That frees a stream which the parser then reads.

**Fix.** `sdk/node/src/node.ts` has the package's only two such calls: the session's `destroy`, and the `close` that resets a cancelled stream.
Both now wait for `setImmediate`. The session is put aside at once, so no further request uses it.

**Tests.** `TestNodeEndsNoSessionOrStreamInsideACallbackOfHTTP2` looks for the cause, since the crash is a race.

**Cost.** A connection is closed one turn of the event loop later.
