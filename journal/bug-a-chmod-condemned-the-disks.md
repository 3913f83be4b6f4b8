# A `chmod` of the logs made every disk a copy

**Found by** a model-run test of the core on real processes.

**How it showed.** A job ran `chmod go-w` on every `*.log`, which changed nothing. After the next kill all five nodes said that their logs had been written over, and only a recovery was left.

**Cause.** A log whose time of change was not its time of modification counted as restored, unless the identity file had been touched too. `rsync -a --inplace` leaves that trace, but so do `chmod`, `chown` and the removal of a hard link.

**Fix** (`store/evidence/touched.go`). A running store records touched logs within a second. At a start, they count as restored only if the [progress file](bug-restored-in-place.md) was touched too,
or if just one log was, and no commit followed. Dropping the sign was proposed, but a loss of power can take the progress file back to the backup's, and then only the log shows the restore.
Each checkpoint now begins with a sync of that file, so that such a restore touches only one log.

**What remains.** Between a kill and a start, a `chmod` of one log alone leaves the very traces of that restore, and is refused. And a backup passes if the power fails
seconds after it, both logs were written in between, and the progress file was not saved: that takes an erasure's wipe, or the moment before that sync.

**Tests.** `TestLogsThatAreTouchedUnderARunningStoreAreNoCopy`, three more cases of `TestWhatIsDoneToTheOriginalDoesNotMakeItACopy`, and as a guard `TestARestoredLogShowsThoughALossOfPowerHasTakenTheProgressFileBack`.

**Cost.** One more sync in the background for each checkpoint.
