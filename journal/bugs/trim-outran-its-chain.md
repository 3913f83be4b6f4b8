# A trim without the entries that it kept killed a chain

**Found by:** a model-run test of exports and backups.

**How it showed.** After an import of an export that ran beside a trim, or a restore of a backup that was catching up, the chain gave `410` to every call.

**Cause.** Every group knows a trim, and only the chain's own has the batch that it keeps.

**Fix.** One rule, `admin.Trims`: a trim goes only as far as the last batch that goes with it. The first form of that rule for a recovery [was not enough](recovery-kept-a-stale-trim.md). To let the chain go on beyond the trim was rejected: the number of its last entry is not known there.

**Test.** `TestATrimIsImportedOnlyUpToTheLastBatchOfTheInput`, `TestATrimIsRestoredOnlyUpToTheLastBatchThatTheBackupHas`, `TestATrimIsRecoveredInEveryGroupOnlyUpToTheLastBatchOfAnyDisk`.

**Cost.** Up to one batch that was trimmed comes back. With trims, an import reads its copy once more, and a restore reads segments and tables until it has found each kept batch.
