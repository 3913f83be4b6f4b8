# A command that never started stayed in progress

**Found by** a model-run test of `once`.

**How it showed.** With `--take-over-after`, a missing command released its name the first time, and left it in progress the second.

**Cause.** Any fencing number above 1 was taken for a takeover.

**Fix.** The runner asks to take over only from a run that it has just found open.

**Test.** The script `once-run`. **Cost.** One more request for a caller that finds a run open.
