# Under steady load a copy began again and again

**Found by** a tester of the core.

**How it showed.** A node with an empty disk, 150 ms from the others, fetched 358,771 records of a group of 104,000 and did not vote until the load ended. It copied five times as fast as the group decided.

**Cause.** A scan follows the change log from where it began. The source pruned that point before the scan had ended, so the scan began again. The test then showed a second loop: near the end, every other page was empty and asked for a wider sketch, and meanwhile the gap grew too wide again.

**Fix.** A log is not pruned past a copy that has asked for a page in the last 30 s, unless that is more changes behind than the group has records. The wider sketch is asked for a page earlier.

**Tests.** `TestACopyThatTakesLongerThanTheLogLastsEnds`, `TestACopyThatStandsStillDoesNotKeepTheLogForEver`.

**Cost.** During a copy a log can have as many entries as its group has records, in place of a twelfth. A source that restarts forgets its readers, and a scan may then begin again.

## The same in an overload

A rebooted node once took 31 s to vote in `audit/run overload.all`, until the flood ended. A replica has one fetch out at a time, and a page has 256 records, so it never reaches the head of a group that decides more in a
pull's round trip. On a simulated clock, with 100 ms of delay, it voted after 1.5 s at 1,000 decisions a second, and at 3,000 and 5,000 not before the load had ended.

The source now joins up to 16 pages of its log for a holder that does not vote, within the bytes of one page and 100 ms (`host/lookup.go`). Those two rates then took 4.9 and 6.2 s.
In one run of the audit's scene, the two rebooted nodes voted after 12 and 17 s, with the flood still on. Voters keep their small pages, which spare their callers. So do learners, whose moves can therefore still wait for such an overload to end.
The test is `TestACatchUpEndsThoughTheGroupDecidesMoreThanAPageForEachPull`.
