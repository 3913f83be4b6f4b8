# Behind HAProxy, the waits of departed callers stayed

**Found by** a model-run test of the front door.

**How it showed.** After 60 restarts of a program with 1,000 waits, every new wait of its identity got `429`.

**Cause.** HAProxy tells a node that a caller has closed its connection only with `option abortonclose`.

**Fix.** Reads that may wait have that option. In a backend of its own it worked only for HTTP/2, so it stands in the section with the `bind`, and the other calls have moved to `verdict-prompt`.

**Tests.** `TestHAProxyEndsTheWaitOfACallerThatHasGone`.

**Cost.** Behind HAProxy, a caller that closes its sending half ends its wait.
