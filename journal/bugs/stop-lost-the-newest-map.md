# A node that was stopped lost the map that it had just learned

**Found by** a test that failed by chance.

**How it showed.** `TestWithTLSARemovedNodeOnAnEmptyDiskLearnsThatItWasRemoved` failed once on a busy machine. The node had said that it was removed, and after a restart did not know it.

**Cause.** A node believes a map before it has stored it, and a stop closed the store without waiting for that.

**Fix.** A stopping node stores its newest map first (`node/seating.go`). A crash in that moment still leaves the older map, as if the news had not come.

**Test.** `TestANodeThatIsStoppedKeepsTheMapThatItHasJustLearned`.

**Cost.** A stop takes up to 2 s longer if the disk is slow just then.
