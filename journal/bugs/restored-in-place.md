# A backup that was written over a killed node's files passed for current

**Found by:** not recorded.

**How it showed.** A node was killed, and `rsync -a --inplace` put back a backup of the same run, counters included. After `chown -R`,
which Kubernetes does to each volume, the node voted on the old data. So it did after `rsync -rc --inplace` alone.

**Cause.** The [seal](a-copy-was-current.md) does not change while a store runs, so rsync skipped it. The logs kept their inodes, and `chown` covered their times.

**Fix.** A second file holds the number of the last commit, and has space reserved beyond its end (`store/progress.go`). A tool that skips it leaves
a number that the store has not reached. One that writes over it truncates it, which on ext4 and XFS frees the reserve. For the rest, its name
changes every ten seconds. A new name at each commit would leave no gap, but would fail nearly every `du`, `chown -R` or `tar` of a running node.

Three more restores are now told: a snapshot of LVM that is mounted in its volume's place (tried on a made-up sysfs only), Btrfs on a new device, and
a snapshot of Btrfs on a kernel before 6.10 (by a request that those have too, tried on a later one). ZFS has ids of datasets, but there was none to try them on.

**Tests.** `TestAfterAKillNoRestoreInPlacePasses`, `TestABackupThatIsSomeSecondsOldShowsHoweverItIsWrittenOverTheFiles`,
`TestABackupLeavesTheOriginalCurrentAndIsBehindWhenWrittenOverIt`, `TestASnapshotOfLVMIsToldFromItsVolumeOnTheSameDisk`.

**Cost.** One unsynced write of 16 bytes at each commit, a rename every ten seconds, a sync at each start, and 256 KiB.
