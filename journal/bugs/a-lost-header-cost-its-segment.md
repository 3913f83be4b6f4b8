# `--accept-damage` dropped a segment for one bit of its header

**Found by:** a model-run test of backups.

**How it showed.** 2,500 of 3,000 decisions were left out, though each passed its checksum. The restore did say that the backup was damaged.

**Cause.** Only the header names the cluster. The file's name cannot stand in for it, since the salt of its hash is in the header too.

**Fix.** Such a segment is taken for the backup's own if no file shows another backup, and no other has its numbers. A stranger's would have to be the only one, lie exactly where a file is missing, and be damaged in its header. The retirements that the header named are lost, as before.

**Test.** `TestASegmentWithoutItsHeaderIsRestoredUnlessItMayBeOfAnotherBackup`.

**Cost.** None.
