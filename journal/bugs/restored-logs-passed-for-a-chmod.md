# Restored logs passed for a `chmod`

**Found by** a model-run test of [the fix for a `chmod` of the logs](a-chmod-condemned-the-disks.md). No release had it.

**How it showed.** Three nodes of five were backed up, decided a slot, and lost power seconds later. Their logs and manifests were put back with `cp -p`. They passed for the originals, and the slot got a second winner.

**Cause.** That fix took two touched logs beside an untouched progress file for a `chmod`. But the loss of power had taken the progress file back, and a restore may touch a log that does not differ.

**Fix.** A start again doubts every touched log that the running store has not recorded. A running store now records a log's new owner or mode too, since one that was not recorded excused every later restore.
Only a sync of the progress file in each commit could tell the two apart, at twice the flushes. Its sync at each checkpoint served only the faulty rule, and is gone.

**What remains.** As in release 0.2.0, that restore passes if it does not set the logs' times, or if `chown -R` follows. Space reserved beyond the end of each log would show the truncation.
[A later fix](logs-restored-without-their-times.md) does that.

**Test.** `TestARestoredLogShowsThoughALossOfPowerHasTakenTheProgressFileBack`.

**Cost.** A `chmod` of the logs that changes nothing makes a copy again, from a second before a kill until the next start. That is a [known issue](../../docs/known-issues.md).
