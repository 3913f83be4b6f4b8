# Renewals waited behind a ping

**Found by** a second reading of the clients, in search of why a test had failed on crowded cores. It was not the cause of [that](../eased-tests.md#terms-under-a-rate-limit).

**How it showed.** While other processes of its identity were far over their rate limit, an idle Go client lost its term, and its live run was taken over.

**Cause.** Beats and renewals have connections of their own, and a node lets them go ahead. But the client also pings those connections. A ping waited for the whole identity's backlog, and the node read nothing more from its connection meanwhile.
The packages had the same fault in two rarer requests: the one that asks for the client's identity, and the probe behind a proxy that answers `/readyz` itself.

**Fix.** Such requests have the header `Verdict-Probe`, and go ahead too. That gives a flooder nothing that the route of renewals does not: whatever asks for a slot still counts against the rate.

**Test.** `TestATermAndARunOutlastAFloodByOthersOfTheirIdentity` and `TestAPackageMarksItsOwnRequestsAsProbes`, in the conformance suite.

**Cost.** One more header, which nodes of 0.4.0 ignore.
