# A restart beside slow disks costs an answer

**Found by** a tester of the core. **It is open.**

**How it shows.** One node of five was down, and three took 190 to 240 ms for a flush. The fifth was restarted every 3 s. Up to 3 of some 5,000 owed calls were refused, and none if it was left alone.

**Cause,** from reading. Each start changes the epoch, and a replica sends nothing until it has flushed that. This adds up to two flushes to the four of a slot whose home has just died.

**Not tried.** Safety rests on that wait.

**Test.** `TestKnownIssueARestartBesideSlowDisksCostsAnAnswer`. **Cost.** None, since nothing was changed.
