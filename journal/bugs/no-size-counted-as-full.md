# A file system without a size counted as full

**Found by** a model-run test that followed other tests' leads.

**How it showed.** On ramfs, or a tmpfs without a limit, a node said that its disk was full, and never voted.

**Cause.** Those report 0 bytes free of 0. Commits and merges both took that for no room.

**Fix.** It counts as no answer. A write that does run out of room still stops the store safely.

**Test.** `TestAFileSystemWithoutASizeIsNotFull`.

**Cost.** None.
