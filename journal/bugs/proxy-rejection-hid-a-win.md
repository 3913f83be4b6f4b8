# A proxy's own `404` said that nothing was proposed

**Found by:** not recorded.

**How it showed.** A proxy lost the answer to a proposal and said `404`, as nginx does if its `error_page` is missing.
The three packages told the winner "invalid", which means that nothing was proposed, and gave it no key.

**Cause.** Any rejection ended the doubt about an attempt, whoever had sent it.

**Fix.** Only one that names the cluster does.

**Test.** `TestAProxysOwnRejectionDoesNotSayThatNothingWasProposed`.

**Cost.** A proposal that a proxy really kept back is "outcome unknown" too.
