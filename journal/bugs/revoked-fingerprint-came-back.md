# A revoked certificate came back with another fingerprint

**Found by** a model-run test of the front door.

**How it showed.** Its holder turned the ECDSA signature (r, s) into (r, n - s), which needs no key, and was let in.

**Cause.** The fingerprint covers the signature. Go also accepts a signature whose bits are padded.

**Fix.** Nodes and all four clients rebuild each form that the certificate could have been issued in, and look up all their fingerprints. Another hash would have voided the revocations that are already written.

**Tests.** `TestNoRewrittenSignatureBringsARevokedFingerprintBack`, `TestARevocationHoldsInEveryFormOfTheFileAndOfTheCertificate`.

**Cost.** Up to six hashes for each certificate that is checked.
