# An empty listing began a second backup over the first

**Found by:** a model-run test against SeaweedFS.

**How it showed.** While the server stopped, it listed nothing, with 200. A restarted backup began anew, and the two were then mixed for good. A listing that lagged by 1.5 s made each run exit as damaged.

**Cause.** One listing was taken for the truth.

**Fix.** A listing counts only if it reaches a marker, and a file that it lacks is asked for: see [what the storage said](../what-the-storage-said.md). A run that has written nothing looks again for ten seconds if it meets a segment, which may be the late one of a killed run.

**Test.** `TestBucket`, `TestABackupGoesOnThoughListingsLagAndARunHasJustEnded`.

**Cost.** A second writer now takes ten seconds to be refused.
