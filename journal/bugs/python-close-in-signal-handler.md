# Closing a Python client in a signal handler hung

**Found by** the review of 0.1.0.

**How it showed.** A busy program that closed its client on `SIGTERM` sometimes never ended.

**Cause.** `close` took a lock that the interrupted call held.

**Fix.** `close` takes no lock. The client's own thread waits for calls that are being handed to it, and then ends them.

**Test.** `TestAPythonClientMayBeClosedByASignalHandlerAtAnyLine`.

**Cost.** None.
