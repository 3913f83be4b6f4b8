# The feed never became complete on a slow link

**Found by** the simulator's seed 1927.

**How it showed.** On links of 100 kB a second, with values of 1,500 bytes, a watcher's scan said for a minute that no replica answered.

**Cause.** Each replica that is asked sends a whole page. None came within the question's time, and the next try asked for as much again.

**Fix.** After a page that was slow to fail, the feed asks for four records and then one. Each quick page makes the next four times as large.

**Test.** `TestTheFeedsPagesShrinkUntilTheyComeInTimeAndThenGrowBack`. **Cost.** After a freeze, a scan needs up to six more round trips. A client's listing still asks for the page that its caller wants.
