# A commit hid that the progress file had been emptied

**Found by** a model-run test of [the fix for emptied files](emptied-files-went-unnoticed.md).

**How it showed.** `SEAL-N.at-M` was emptied under three nodes with load. None noticed, and after a clean restart all three were copies.

**Cause.** The store looked once a second for a length of 0, but the next commit had written the file again. The space reserved beyond its end stayed lost, which a start takes for a restore.

**Fix.** A running store treats a `SEAL-*` file that has been written and has lost its reserve as emptied: it writes it anew, and exits. A start judges as before.

**Test.** `TestARunningStoreNoticesAnEmptiedFileThatIsEmptyNoLonger`.

**Cost.** Six more system calls a second, between two commits.
