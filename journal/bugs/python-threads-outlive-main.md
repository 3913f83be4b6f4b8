# Python resolved no name once the main thread had ended

**Found by** the review of 0.1.0.

**How it showed.** Worker threads that outlived the main one got Unavailable from any endpoint that was a host name.

**Cause.** asyncio resolves names on an executor, which by then takes no work.

**Fix.** Each look-up has a thread of its own.

**Test.** `TestAPythonClientResolvesNamesAfterTheMainThreadHasEnded`.

**Cost.** A short-lived thread for each dial to a name.
