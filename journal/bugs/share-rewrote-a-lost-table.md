# A later share rewrote a lost table, and hid the loss

**Found by:** a model-run test of backups.

**How it showed.** After a retirement and the loss of an index, share 2 read that table anew. `verify` passed, and after a restore rivals won 94 of 200 slots.

**Cause.** A later share looked for no damage, and no segment said for which tables its time speaks.

**Fix.** Every share makes the same checks. Each segment has a sum of the tables, so a rewritten one is damage, whoever wrote it.

**Test.** `TestNoTableIsReadAnewOnceTheBackupHasStatedATime`.

**Cost.** Format 3 of backups.
