# A data race in a command's choice of endpoint

**Found by** the race detector.

**How it showed.** The race detector failed a test now and then.

**Cause.** The probes of `/readyz` that were not waited for still read the client's cluster, while the client chose one.

**Fix.** They use a copy of the client.

**Test.** `TestTheFirstEndpointThatIsBackDoesNotChooseTheCluster`, under the race detector.

**Cost.** None.
