# `once` recorded a wrapped interrupt as a failure

**Found by** the review of 0.1.0.

**How it showed.** An abandonment inside a future or a task group, or an interrupt inside a `RuntimeException`, was
recorded as a final failure.

**Cause.** Only the outermost exception was looked at.

**Fix.** Every language looks through causes and groups, for abandonments, interrupts, cancellations, timeouts and calls
to Verdict that got no answer. Python leaves out the exception that the caller was handling.

**Test.** `TestOnceRecordsAFailureOnlyIfTheActionFailed`, `TestPythonTellsWhatTheActionHandledFromWhatItsCallerDid`, and
under faults `TestTakeoversUnderFaultsKeepThePromisesOfOnce`.

**Cost.** A true failure that keeps a timeout as its cause now needs a takeover.
