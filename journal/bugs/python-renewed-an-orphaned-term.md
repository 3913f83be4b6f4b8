# Python renewed a term that nobody was given

**Found by** a model-run test of the clients.

**How it showed.** A greenlet was killed just after its campaign had won. The client renewed that term for ever, so nobody could lead.

**Cause.** An interrupted caller cancelled its task, which does nothing to one that has finished.

**Fix.** A result that its caller will never get is discarded, which for a term stops the renewals.

**Test.** `TestPythonRenewsNoTermThatItsCallerNeverGot` in the conformance suite.

**Cost.** None.
