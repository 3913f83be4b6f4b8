# An interruption dropped Python's result

**Found by** a model-run reading of the clients.

**How it showed.** If a signal's handler or a gevent timeout raised just after the action had returned, the name stayed in progress, though the work was done.

**Cause.** The result became a debt only inside the task that records it, and the interruption could come before that task had begun. Or the caller closed the client, or exited, before the task had heard of it.

**Fix.** A result is due from the moment that the action returns, and whichever way the call leaves, what is due becomes a debt before the caller goes on. `KeyboardInterrupt` and `SystemExit` may end the process, so they wait until it is paid.

**Test.** `TestPythonRecordsAResultThoughItsCallerIsInterrupted`.

**Cost.** In an outage those two exceptions come up to 5 s late, unless the signal is repeated.
