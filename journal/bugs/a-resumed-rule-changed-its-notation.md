# A rule that was resumed changed its notation

**Found by** a model-run test of the operator's tools.

**How it showed.** A rule with `--yyyymmdd` was paused by a restore. `retention set` without the flag resumed it, and deleted 300 slots under `batch/2020-01-08/` that the rule had always kept.

**Cause.** `SetRule` replaced the prefix's rule without reading it.

**Fix.** It refuses to drop the flag, until the rule is unset. To add the flag is no slip, and stays allowed. Keeping the old notation in silence would have made the count that was shown wrong.

**Test.** `TestARuleThatIsResumedKeepsItsNotation`.

**Cost.** To drop the flag takes two commands.
