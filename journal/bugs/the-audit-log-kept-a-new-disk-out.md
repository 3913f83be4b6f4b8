# An audit log in the data directory kept a new disk out

**Found by** a model-run test of operators' incidents.

**How it showed.** With `--audit-log` in its data directory, a node failed at every start on an empty disk: the directory "is not a Verdict data directory".

**Cause.** `serve` made the audit log first, and the store then took that file for somebody else's.

**Fix.** Before it opens that log, `serve` makes the directory and its lock file, if the log lies within it and nothing else does, apart from the log's rotated copies.

**Tests.** `TestANodeStartsOnAnEmptyDiskWithItsAuditLogInItsDataDirectory`, `TestAnAdmittedFileDoesNotMakeADirectoryForeignAndOtherFilesDo`.

**Cost.** None.
