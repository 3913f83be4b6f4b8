# The chart's sidecars believed a revoked node

**Found by** a model-run test of the deployment, by reading.

**How it showed.** The sidecar, the bootstrap job and the administrator's pod had no `access.yaml`. An older cert-manager also renewed a certificate with its old key, which a thief may hold.

**Cause.** Only nodes were given that file, and the certificates stated no `rotationPolicy`.

**Fix.** Each of those pods gets the list `revoked`, and nothing else of the file. Renewals have new keys.

**Tests.** `TestEveryPodWithACredentialKnowsTheRevocationsAndEachRenewalHasANewKey`.

**Cost.** Callers' workloads must be patched again.
