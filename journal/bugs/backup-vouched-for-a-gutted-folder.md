# A running backup vouched for a folder that had lost segments

**Found by:** a model-run test of common incidents.

**How it showed.** A job deleted the oldest segments. The backup ran on and its metric stayed current, while `verify` said "complete up to no time".

**Cause.** The folder was surveyed only at the start, and written to by its path ever after.

**Fix.** Before each segment, and before it exits 0, the backup compares the folder with its chain: each file's name, size and time of change, with
the checksum if those differ. It also looks for files of another backup. That covers a folder that was replaced or unmounted. Writing through a handle
of the folder would not: the backup would stay sound in a place that nobody copies.

**Test.** `TestARunningBackupStatesNoLaterTimeOnceItsFolderIsDamaged`.

**Cost.** Each second, one listing, and one `stat` for each segment of the chain.
