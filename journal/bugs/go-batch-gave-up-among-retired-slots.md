# A batch of the Go client gave up among retired slots

**Found by** a model-run test of the clients.

**How it showed.** Under a rate limit, 50,229 of 120,100 reads got `ErrUnavailable` from a sound cluster.

**Cause.** Only a call without an error counted as answered, so 15 s of retired slots passed for an outage.

**Fix.** Every answer counts, as it did in the three packages.

**Tests.** `TestABatchGoesOnWhileItsAnswersAreErrors`.

**Cost.** None.
