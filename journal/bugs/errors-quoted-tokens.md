# Errors quoted the tokens of runs and terms

**Found by** a model-run test of rights and logs.

**How it showed.** In an outage `once run` and `leader run` printed a URL with their token. With it a run that had paid was withdrawn, and paid again.

**Cause.** The Go client passed on net/http's errors, which quote the URL. Its `UnknownOutcomeError` also printed the proposal's key, as did Python's `repr`, Node's `console.log` and Java's `Proposal.toString`.

**Fix.** The one function that sends a request drops the URL from its error. Keys stay in the errors' fields, and out of their texts. The commands still print the key to retry with, on purpose.

**Test.** `TestNoErrorHoldsATokenOrAKey`, and in the conformance suite `TestNoErrorHoldsATermsToken` and `TestWhatAPackagePrintsOfAnErrorOrAProposalHoldsNoKey`.

**Cost.** None.
