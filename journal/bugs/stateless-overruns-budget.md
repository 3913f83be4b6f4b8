# The stateless search overran its budget

**Found by** the review of 0.1.0.

**How it showed.** It took 49 s for a budget of 10.

**Cause.** Once stopped, it still compared every pair of a node's macro-steps.

**Fix.** That loop ends when the search is stopped.

**Test.** `TestTheStatelessSearchComparesNoMoreEndsOnceItIsStopped`.

**Cost.** None.
