# The manual's rsync ruined the copy of a new backup

**Found by:** a model-run test of backups.

**How it showed.** The copy kept the old first segment and lost the rest. `--accept-damage` then left out 2,000 of 2,100 decisions.

**Cause.** Every first segment of a cluster had one name, and a restore took only the first segment's tables.

**Fix.** [Names have a salt](../what-the-storage-said.md#names). `--accept-damage` loads the tables of every backup of the cluster that the folder has a segment of.

**Test.** `TestACopyThatSkipsKnownNamesFollowsANewBackupAndOneThatHasLostItsEnd`, `TestTheTablesOfBothMixedBackupsAreRestored`.

**Cost.** Format 3 of backups.
