# A `chmod` of the logs made every disk a copy

**Found by** a model-run test of the core on real processes.

**How it showed.** A job ran `chmod go-w` on every `*.log`, which changed nothing. After the next kill all five nodes said that their logs had been written over, and only a recovery was left.

**Cause.** A log whose time of change was not its time of modification counted as restored, unless the identity file had been touched too. `rsync -a --inplace` leaves that trace, but so do `chmod`, `chown` and the removal of a hard link.

**Fix** (`store/evidence/touched.go`). A running store records touched logs within a second. The first fix also let a start pass some touched logs, which [gave two winners](restored-logs-passed-for-a-chmod.md) and was undone.

**What remains.** From a second before a kill until the next start, such a `chmod` leaves the very traces of a restore, and is refused. [A later fix](logs-restored-without-their-times.md) tells them apart on ext4, XFS and Btrfs, unless the machine has rebooted too.

**Tests.** `TestLogsThatAreTouchedUnderARunningStoreAreNoCopy` and `TestLogsThatAreTouchedBeforeAKillOrAfterACleanStopAreNoCopy`.

**Cost.** One commit after each such job.
