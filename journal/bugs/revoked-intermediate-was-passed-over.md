# A revoked intermediate was passed over

**Found by** a model-run test of the front door.

**How it showed.** With a chain of three tiers in `ca.pem`, revoking the upper intermediate revoked nothing.

**Cause.** Only the first path was checked, and it ends at the first authority that is trusted.

**Fix.** Every path is checked, and so is each authority of `ca.pem` above it. All paths alone would not do, since a holder can leave the upper certificates out. The clients do the same. Python cannot check one signature, so it finds an issuer by its name and its key's id.

**Tests.** `TestARevokedIntermediateCountsThoughALowerOneIsTrusted`, `TestARevocationHoldsInEveryFormOfTheFileAndOfTheCertificate`.

**Cost.** One check of a signature for each such authority.
