# An import mixed two histories of a log of `once`

**Found by:** a model-run test of [the first fix](imported-release-freed-another-run.md).

**How it showed.** If two logs parted at one of the file's releases, a later release still went in, and two callers ran. If they parted earlier, the file's claims went in without their releases, and the name stayed in progress. The first fix had brought that in.

**Cause.** It sent all claims, and then all releases, so no record waited for the one before it.

**Fix.** A claim or a release is proposed only once the file's earlier records of its log have matched. The first conflict stops the log, and its gap fillers too. A result, a failure or a `done` goes in regardless: to leave a whole log out would let an action run again that the file shows to have run.
To read the cluster's log first, and then load all or nothing, was rejected since a caller may claim between the two.

What remains: a file that lacks the slots in which the logs differ shows no conflict. And a gap filler counts as one, so a fuller export that follows an opened restore may leave a run to be taken over.

**Test.** `TestALogOfOnceIsImportedInOrderUpToItsFirstConflictAndThenOnlyItsOutcome`.

**Cost.** One more request for each record of the longest log, shared by all logs. The import keeps the name of each log with a retry in memory, and 32 bytes for each such record.
