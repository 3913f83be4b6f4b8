# A fork held its parent's term

**Found by** a model-run test of the clients.

**How it showed.** In a forked Python process, `term.held` stayed true for 3.5 s after a rival had won.

**Cause.** The fork had a copy of the term, and no thread to tell it of a resignation.

**Fix.** A term is held only in the process that won it, and only that can resign it.

**Test.** `TestAForkHoldsNoneOfPythonsTerms`.

**Cost.** None. The copy was never renewed.
