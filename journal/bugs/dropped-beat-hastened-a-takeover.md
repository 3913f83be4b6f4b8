# A live run was taken over just after its beat

**Found by** a model-run review of the design.

**How it showed.** A caller beat for each of 70 runs in a request of its own. A rival took one over a moment after its beat was answered.

**Cause.** A node kept 64 different beats of a heartbeat. A number that was only in a dropped one counted as silent since the node's start.

**Fix.** What is dropped counts as heard when the dropped beat came.

**Tests.** `TestNumbersThatBeatOneByOneAreNotSilent`, and the search `others`.

**Cost.** None.
