# A listing named a watermark that hid nothing, and a rule blamed a sound majority

**Found by** a model-run test of the operator's tools.

**How it showed.** `verdict list b/2020/01/01MB4` said that retired slots were left out, though a strict watermark covers no such name. Beside nodes of 0.2.0, `verdict retention set` failed with "no majority of voting replicas".

**Cause.** `Span.MayFollow` looked only at the date. The command's estimate asked the old nodes about a strict span, which they cannot read.

**Fix.** `MayFollow` says no where the date runs on into a word. The estimate first checks the map's format, and asks for the upgrade. The command still waits for that until its timeout, since the format rises some seconds after the last node's upgrade. [A later fix](retention-set-waited-for-an-upgrade.md) ends it at once unless the format is about to rise.

**Test.** `TestAStrictSpanHasNoNameUnderADateThatRunsOnIntoAnID`, `TestAStoredRuleWaitsForEveryMemberAndThenSparesAMonthAndAnID`.

**Cost.** None.
