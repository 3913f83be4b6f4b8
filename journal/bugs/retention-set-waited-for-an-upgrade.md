# `retention set` waited 30 s in a half-upgraded cluster

**Found by** a model-run test of the operator's tools.

**How it showed.** The command said nothing until its timeout, and then exited 4 as if the outcome were unknown. So did a retirement by date.

**Cause.** A node answered `503` while the map's format was too low, and the command retries that.

**Fix.** The node answers `400` if its map is the newest and some member is silent or runs the old release. If the format is about to rise, it still answers `503`.

**Test.** `TestAStoredRuleWaitsForEveryMemberAndThenSparesAMonthAndAnID`.

**Cost.** Until the upgrade ends, each such order asks every member one question.
