# A reader that changed nodes for each page was never told `complete`

**Found by** the simulator's reader of pages.

**How it showed.** Where a lap over the groups took longer than a page, the reader got every decision, and never learned that it had caught up.

**Cause.** Only a connection that had read every group itself said `complete`.

**Fix.** Each set of bookmarks in a cursor has the time at which its connection began, and the oldest of them holds for every group. A page's ticket says when the reader began to catch up.
Once the oldest time has passed that, the page has it as `complete`. A ticket of over a minute ago counts for nothing, so a job that resumes tomorrow is not told yesterday's time.

**Test.** `TestShortConnectionsTogetherBecomeCompleteThoughNoneReadsEveryGroup`, `TestAnotherNodeLearnsWhenAReaderOfPagesBeganToCatchUp`. The simulator's reader now uses pages to its end.

**Cost.** A cursor is 30 to 90 characters longer while it catches up.
