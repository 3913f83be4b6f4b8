# An accepted loss waited for ever for an old holder with damaged files

**Found by:** not recorded.

**How it showed.** A seat was changing hands, its old holder had damaged files, and the other disks were lost. `accept-loss` never took
effect. The `503` advised stopping the old holder, which would have given up decisions that were whole in those files.

**Cause.** An accepted loss waits until each source has read its damaged files. A node read them only once a page told it of the loss,
and a replica whose seat has been claimed pulls no pages. Nor did it ever say that its salvage had ended.

**Fix.** Such a replica salvages unasked, and says when it has (`node/repair.go`). If it voted until the claim it needs no salvage, like any voter.

**Tests.** `TestARetiredHolderSalvagesItsDamagedFilesForAnAcceptedLoss`, `TestAnAcceptedLossDoesNotWaitForTheOldDamagedFilesOfARetiredHolder`.

**Cost.** One seat that is claimed before it has caught up makes its node salvage, though no loss may ever be accepted. A salvage reads all of the
damaged files, and merges what it finds into every replica on the node that has not had one, voters too. That takes reads, writes and room
on a disk that has already failed once, and goes before the node's ordinary repair. A file that cannot be read is tried again every 2 s, with an error in
the log each time, until it is removed. Nothing of this is remembered, so a restart does it again while that replica and the files are there.
