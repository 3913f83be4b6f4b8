# A counter that had been out of sight marked sound disks as behind

**Found by** a tester of the fixes for [replaced disks](replaced-disks-came-back.md) and [a counter that is used again](a-counter-directory-used-again.md). The first had caused cases 1 and 2.

**How it showed.** After only clean stops, every node called its disk behind, and the cluster refused until `accept-loss`.

1. The nodes went back to 0.1.0, and were upgraded with another `XDG_STATE_HOME`. Then they got the first again.
2. Their state directories were not mounted for 66 starts, and then were.
3. They ran 0.1.0 with another rollback counter, and were upgraded with the first.

**Cause.** Each counter named a commit of the store's own past, which the store did not know. 0.1.0 keeps no ancestry, so the lineage before a downgrade never entered it.
And the store noted that a lasting counter had gone out of sight only if its path changed.

**Fix.** Each commit also stores its lineage and number under a key that 0.1.0 leaves alone, so the next upgrade knows just where the downgrade began. The lineage alone would not do:
an old copy that has since made more flushes on 0.1.0 would pass. A start also notes the last commit whenever a lasting counter is missing or names another lineage.
The store keeps 1,024 such commits for each kind of counter, in place of 64.

**Tests.** `TestALastingCounterFromBeforeADowngradeThatIsOutOfSightAtTheUpgradeExposesOnlyAnOldCopy`, `TestARollbackCounterFromBeforeADowngradeExposesOnlyAnOldCopy`,
`TestALastingCounterWhoseMountWasMissingRaisesNoDoubt`, `TestALastingCounterWhoseMountWasMissingStillExposesAnOldCopy`, `TestARollbackCounterThatComesBackAfterManyRebootsIsNoEvidence`.

**Cost.** Some 15 bytes more in each commit, and no further sync. That was not timed. A start writes up to some 24 KiB of such notes.

## No bound at all

A counter that came back after 1,024 later notes was forgotten too, and looked like that of another disk. Any bound only moves that, so the store now drops no note.
A note is true for ever, and takes about 12 bytes. Only a start that misses a counter adds one, so a reboot a day for ten years adds some 44 KB to a manifest
that may have megabytes. The test is `TestACounterThatComesBackAfterAThousandOthersRaisesNoDoubt`.

## What remains

A rollback counter that 0.1.0 wrote last looks like that of another disk, if that release then ran with another, since it records neither. Promise 1 comes first.
