# A backup stopped for good where it could not delete

**Found by:** a model-run test against SeaweedFS.

**How it showed.** Once a merged segment was ten minutes old, every start exited 1.

**Cause.** A failed deletion ended the run.

**Fix.** It is a warning. The headers of the parts that stay are read many at once.

**Test.** `TestABackupGoesOnWhereItMayNotDelete`.

**Cost.** Such a prefix gains a file each second.
