# A close dropped a result that was on its way

**Found by** a model-run test of the clients.

**How it showed.** Python calls were cancelled during a restart of the nodes, just after their actions had paid. `close` returned at once, and all twenty names stayed in progress.

**Cause.** A close waited for claims and debts. A result that was still being sent was neither, in all four clients.

**Fix.** It counts from the action's end until it is answered or has become a debt.

**Test.** `TestACloseWaitsForAResultThatIsOnItsWay`, in the conformance suite.

**Cost.** In an outage such a close takes 5 s.
