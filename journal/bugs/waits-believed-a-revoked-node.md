# The packages believed a revoked node while they waited

**Found by** a model-run test of the clients.

**How it showed.** A node answered a held wait 3 s after its revocation, and the caller got that answer.

**Cause.** The files were read only as an attempt began.

**Fix.** They are also read, once a second, as an answer comes. It is dropped if the revocations have changed since its connection was made.

**Test.** `TestAWaitTakesNoAnswerFromANodeThatWasRevokedMeanwhile` in the conformance suite.

**Cost.** None.
