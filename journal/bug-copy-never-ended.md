# Under steady load a copy began again and again

**Found by** a tester of the core.

**How it showed.** A node with an empty disk, 150 ms from the others, fetched 358,771 records of a group of 104,000 and did not vote until the load ended. It copied five times as fast as the group decided.

**Cause.** A scan follows the change log from where it began. The source pruned that point before the scan had ended, so the scan began again. The test then showed a second loop: near the end, every other page was empty and asked for a wider sketch, and meanwhile the gap grew too wide again.

**Fix.** A log is not pruned past a copy that has asked for a page in the last 30 s, unless that is more changes behind than the group has records. The wider sketch is asked for a page earlier.

**Tests.** `TestACopyThatTakesLongerThanTheLogLastsEnds`, `TestACopyThatStandsStillDoesNotKeepTheLogForEver`.

**Cost.** During a copy a log can have as many entries as its group has records, in place of a twelfth. A source that restarts forgets its readers, and a scan may then begin again.
