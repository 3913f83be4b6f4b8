# A blocked standard error stopped a backup and a watch

**Found by:** a model-run test of common incidents.

**How it showed.** The reader of a backup's standard error stalled. At the next restart of its node the backup stopped copying, and ignored SIGTERM.
So did `watch`.

**Cause.** Commands printed their messages on the goroutine that does the work.

**Fix.** Every command's standard error goes through the queue that nodes use for their logs. A write still waits up to a second, unless an earlier
one is stuck. With the bare queue, messages would lose their place among the lines of standard output.

**Test.** `TestNoCommandWaitsForABlockedStandardError`.

**Cost.** Messages that a stalled reader has not taken a second after the command's end are lost. The exit code is not.
