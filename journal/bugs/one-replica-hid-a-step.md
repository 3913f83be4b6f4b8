# One replica's retirement hid a step from exports and backups

**Found by** a model-run test of the operator's tools, as a lead from reading.

**How it showed.** A step had sealed a group, and retired its names at one replica. The books then had no step, and a listing from the other two replicas had no retirement. An export made of those has neither.

**Cause.** The books left out a watermark that any replica had retired, since the pages would carry the retirement. But a page is read from a majority, which need not have that replica.

**Fix.** A watermark counts as a step until a majority of some group has retired it. The stewards still act on one replica's marker. That is right, since no marker is ever taken back, and they only spread it.

**Test.** `TestAnExportHasAStepThatOnlyOneReplicaHasRetired`.

**Cost.** None that was measured. A step counts for some milliseconds longer.
