# A balancer's 404 ended terms, dropped results and left claims open

**Found by** a model-run test of the clients.

**How it showed.** Traefik had no route for 2.5 s. A term with a lease of 10 s ended, a result was dropped, and a claim that had won was reported as invalid and never withdrawn. In Go it also ended every wait but a slot's.

**Cause.** Once every endpoint had given an answer that was not Verdict's, a call was invalid. Only some waits were excepted.

**Fix.** Such an answer is now a refusal like a `502`, for every call of every client, and the exceptions are gone.

**Test.** `TestABalancerWithoutARouteEndsNoCallTermOrRun` in the conformance suite.

**Cost.** A call that a balancer always rejects fails as unavailable at its deadline, and no longer as invalid at once. The error still says that the answer is not Verdict's.
