# A node whose access file lagged took over live runs

**Found by** a model-run test of the day's fixes.

**How it showed.** Four of five nodes knew a new identity. Of its 20 jobs, 4 to 6 ran twice at once.

**Cause.** [An earlier fix](revoked-owner-blocked-a-takeover.md) let one node's file overrule the beats, and a file cannot tell a right that was withdrawn from one that is still to come. The time since the first such finding was also never reset.

**Fix.** Beats stop counting only when every member says that the owner has no right. Each says for how long its file has been in force, and the shortest time counts.

**Tests.** `TestNodesWhoseAccessFileLagsTakeOverNoLiveRun`.

**Cost.** While a node is down, an owner that has lost one right and still beats keeps its run. It can be taken over by its number, or the identity removed.
