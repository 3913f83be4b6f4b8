# `once` recorded a success as a failure

**Found by** the review of 0.1.0.

**How it showed.** In Python and Node, an action that paid and returned nothing or an object was recorded as failed. So
was null in Java, and in every language a result of over 65,000 bytes.

**Cause.** The result was encoded inside the block that caught the action's errors.

**Fix.** Nothing is the empty result. What cannot be recorded abandons the run, and says that the action succeeded.
`AsyncClient` takes a plain function too. An owner that finds a foreign value in its slot is told "not recorded", where
"invalid" said that nothing had run.

**Test.** `TestOnceRecordsAFailureOnlyIfTheActionFailed`. The two cases that expected a failure for too large a result
now expect that nothing is recorded.

**Cost.** Such a name stays in progress, and a takeover runs the action again with the next fencing number.
