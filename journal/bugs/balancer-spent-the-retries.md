# Behind nginx, one bad node used up a package's retries

**Found by** a scene of the audit.

**How it showed.** While a node was cut off, package calls behind nginx took up to 3.4 s (`audit/run packages-nginx`).

**Cause.** nginx checks no node's readiness, so a third of all requests went on reaching that one. The budget for hedges and retries is a tenth of the calls. Once it was
spent, each refusal cost its call one to two seconds.

**Fix.** A call that a later attempt gets answered pays back what it took, unless it has met a `429`. So retries that work are not rationed, and a cluster that
refuses, stalls or sheds load gets no more than before. nginx could have tried the next node after a `503`. But that status also says that a slot was decided twice,
and the next node may know only one decision.

**Test.** `TestCallsThatABalancerGivesToARefusingNodeDoNotUseUpTheRetries`. `TestAClusterThatRefusesOrStallsIsNotFlooded` holds as before.

**Cost.** Hedges that win are free too, so a cluster whose latency varies widely gets some more of them.
