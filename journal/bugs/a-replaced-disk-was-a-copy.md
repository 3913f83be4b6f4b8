# A disk that was replaced under a running node became a copy

**Found by** a model-run test of operators' incidents.

**How it showed.** Three nodes had their disks replaced with `btrfs replace`, one at a time, and went on voting. At the next restart all three took their data for copies.

**Cause.** The disks' serial numbers were recorded only at a start.

**Fix.** The store reads them once a second and as it closes, and commits them if its next start would take them for another device's. It does not record every change:
a disk that joins a mirror and is split off again must stay a copy.

**Tests.** `TestADiskThatIsReplacedUnderARunningStoreIsNoCopyAndItsCopyIs`, which needs root, and `TestANewDiskIsRecordedOnlyOnceTheOldOnesHaveLeft`.

**Cost.** Some dozens of system calls a second, for which no commit waits. A node that is killed within a second of the replacement still catches up.
