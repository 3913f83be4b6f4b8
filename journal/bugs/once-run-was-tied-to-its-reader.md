# `once run` cut its output, and was tied to its reader

**Found by** a model-run test of the commands.

**How it showed.** If the reader paused for a second, the end of a failed job's output was dropped, and a success after SIGTERM was not recorded. If it stalled, only SIGKILL ended the runner. An outage of 30 to 40 s recorded a large output as lost for good, with exit 0.

**Cause.** One goroutine read the pipe and printed, and a deadline on the pipe passed while it printed. Parts that got no answer were treated as too large.

**Fix.** A spool prints at the reader's pace. The run is recorded first, and a further signal ends the wait for the reader. Parts without an answer record nothing, and give exit 4.

**Test.** `TestRunners`, and the script `once-run-outage`. **Cost.** None.
