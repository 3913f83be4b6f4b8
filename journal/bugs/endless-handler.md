# A handler that never returned hung every search

**Found by** the review of 0.1.0.

**How it showed.** Timeouts and interrupts were ignored, and nothing named the handler.

**Cause.** A search waited for all its workers.

**Fix.** A search that should have ended, and is seen inside a handler three times a second apart, ends as incomplete
and names the function and its line. No verdict depends on that timer. Go cannot stop the handler, so it runs on until
the process ends.

**Test.** `TestAHandlerThatNeverReturnsIsNamedWhenTheTimeIsUp`.

**Cost.** None.
