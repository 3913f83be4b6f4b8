# A copy passed for a current disk

**Found by** the review of 0.1.0.

**How it showed.** Five directories restored from a backup were ready unaided, and gave a second `201`. One node restored
with its rollback counter let a rival win 100 slots of 100. A clone of a node served a second site, and both sites had a winner.
A counter's directory that was changed and changed back vouched for a backup from the first time.

**Cause.** A store was judged only by its contents and its rollback counter, and both can be copied.

**Fix.** Each start makes a small file, the seal, and records what the file system says of it, of the logs and of the disks
beneath (`store/seal.go`). A store that does not match is behind. Inode numbers and times of birth catch a new file, but not
one that is written over. The time of change would, but `chown` moves it too. So:

| restored by | is known by |
|---|---|
| `rm` and `cp`, `tar`, `rsync` | the inode, or its time of birth, since ext4 reuses numbers at once |
| `cp -r` over the files | the seal's time of modification |
| `cp -a` over the files, `tar --overwrite` | the space reserved beyond the seal's end, which truncating frees and `chown` does not |
| `rsync -a --inplace` | a log whose times were set while the seal's were not |
| any of these, after a restart | an earlier seal that is back |
| any of these, after a clean stop | the seal's name, which that changes |
| a snapshot of Btrfs | the number of its subvolume |
| a new device | its serial number or WWID in sysfs, through partitions, LVM and RAID; tried on loop devices and a made-up sysfs only |
| any of these, after a kill | the [progress file](restored-in-place.md) |
| block for block | only the [lasting counter](empty-disks-founded-again.md), if that was not put back too |

**Tests.** `TestAStoreThatIsRestoredWithItsCounterIsBehind` and the rest of `store/seal_linux_test.go`; `test/copies_test.go`;
`TestACounterDirectoryThatIsChangedAndChangedBackDoesNotVouchForABackup`. The simulator draws backups of every file, and finds
`copy-passes-for-original`. Tests of an unnoticed rollback now keep the inodes of the seal and the logs (`local.TakeImage`), or they would test only this.

**Three more ways** each gave a second `201` on five real nodes after the first fix.

- A backup of 0.1.0 has no seal. It does have an inventory of inodes and times of change, which a copy and `chown` both upset;
  the times of two files tell those apart. `TestAStoreFromBeforeSealsIsToldFromItsBackups`, `TestABackupOfAnyReleaseNeedsAWordAndKeepsItsWinners`.
- `rsync -a --inplace` followed by `chown -R`, as Kubernetes does to each volume, looked like `chown` alone. A clean stop now renames the seal.
  `TestAfterACleanStopNoRestoreInPlacePasses`.
- A cluster that had moved to other directories was rebooted on its originals. The lasting counter now says whether the other directory has voted.
  `TestAnOriginalIsBehindOnceItsCopyHasVotedInAnotherDirectory`. At first that also condemned a directory which had been renamed, if one
  of two counters had missed a start since. A counter that names the store's own past now says nothing against it.
  `TestALastingCounterThatWasLeftBehindSaysNothingAgainstADirectoryThatWasRenamed`.

**Cost.** Up to three more syncs at a start, and 128 KiB. A node that was moved catches up before it votes, and a majority that was moved at once needs
`accept-loss`. So does a majority whose disks all get other serial numbers, or whose seals are all touched.
The schedule `audit/copied` copies three nodes at once, and so now needs that word too.
