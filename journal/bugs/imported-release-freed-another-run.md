# An imported release freed another caller's run

**Found by:** a model-run test of imports.

**How it showed.** The file's claim lost to a caller's in the target, and its release went in behind that one. A second caller was then told to run.

**Cause.** Each slot of a log was proposed by itself.

**Fix.** Releases went last, and only into logs without a conflict. That [was not enough](import-mixed-two-logs-of-once.md), and each log now goes in order.

**Test.** `TestAReleaseIsNotImportedBehindAnotherCallersClaim`.
