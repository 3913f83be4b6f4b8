# Callers of the old cluster reached a recovered one

**Found by** a model-run test of the operator's tools.

**How it showed.** After a recovery with losses, a caller that was never told of it won slots that another had won, before the import could restore them.
It spoke plain HTTP, or had a certificate that is known by its subject.

**Cause.** Only a request that named another cluster was refused. One that named none looked like a caller who means the new id.

**Fix.** The recovered map is closed to such callers, who get `503` until `verdict open`. A header, a token with the id, or a certificate with Verdict's URI names the cluster.
The Go client's stream counts as named, since that client checks the id before its first call. The state is a new field of the map, which clients of 0.2.0 skip.

**Tests.** `TestARecoveredClusterAnswersOnlyCallersThatNameItUntilItIsOpened`, `TestACertificateThatNamesNoClusterCountsOnlyIfItsSubjectIsListed`.

**Cost.** A recovery has one more step.
