# Any refusal of S3 passed for a missing or an existing file

**Found by:** a model-run test against SeaweedFS, behind a proxy.

**How it showed.** A gateway's 404 counted as damage. One 409 passed the test for `If-None-Match`, and the backup then emptied its last segment. Another 409 ended the backup. Answers in chunks could not be read.

**Cause.** The library makes up `NoSuchKey`, any 4xx was taken for a name that exists, and every failure ended the run. In a folder, a lack of rights counted as damage too.

**Fix.** [One file judges the answers](../what-the-storage-said.md), and a backup waits out the rest. It no longer writes over its last segment to sync it.

**Test.** `TestBucket`, `TestABackupWaitsOutEachFailureOfItsStorage`, `TestAFileThatMayNotBeReadIsNotCalledDamaged`.

**Cost.** A few more requests at each start.
