# A call of `once` had no deadline of its own

**Found by** a model-run test on slow links.

**How it showed.** An answer took 3.8 s, where a node owes one within 2 s and any wait.

**Cause.** Each read and proposal of a call had two seconds to itself. A look at an election began its deadline again after each wait.

**Fix.** Both have one deadline, from their arrival, and a wait counts from the call's start.

**Tests.** `TestACallOfOnceHasOneDeadlineForAllItsSteps`.

**Cost.** On such links a call gets `503`, and must be repeated with its token. The repeat goes on from what the first has stored.
