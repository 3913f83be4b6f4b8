# An import never got past a slot whose winner cannot be told

**Found by** a tester of the operator's tools.

**How it showed.** Without TLS, a line with the key `k` met a slot that had decided the same value with `alice:k`. Every run exited 4, as if the cluster were unavailable, and the later lines were not imported.

**Cause.** Such a proposal [gets `503`](retry-across-tls.md) for ever, and the import took that for an outage.

**Fix.** The slot keeps another key than the line's, so it is printed as a conflict, and the import goes on. **Test.** `TestAnImportGoesOnPastASlotWhoseWinnerCannotBeTold`.

**Cost.** The two keys may be one caller's. `verdict inspect` shows the one that is kept.
