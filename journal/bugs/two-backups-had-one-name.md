# The manual's rsync ruined the copy of a new backup

**Found by:** a model-run test of backups.

**How it showed.** The copy kept the old first segment and lost the rest. `--accept-damage` then left out 2,000 of 2,100 decisions.

**Cause.** Every first segment of a cluster had one name, and a restore took only the first segment's tables.

**Fix.** [Names have a salt](../what-the-storage-said.md#names). `--accept-damage` loads the tables of every backup of the cluster that the folder has a segment of.

**Test.** `TestACopyThatSkipsKnownNamesFollowsANewBackupAndOneThatHasLostItsEnd`, `TestTheTablesOfBothMixedBackupsAreRestored`.

**Cost.** Format 3 of backups.

## What remains

Release 0.4.0 names its first segment without the place's id. So if it is killed while the storage holds that write back, and this release begins in the same place, both first segments are stored.
A model-run test of the tools found that. The backup stops and says that it is mixed, within seconds of its start, so nothing that was complete is lost.
To pass over the stray was not built: every reader would have to guess that it is no remnant of another backup, which is the mistake that the names are there to prevent.
