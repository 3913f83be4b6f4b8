# A frozen pod's hook never ended

**Found by** a tester of the fixes.

**How it showed.** With its node frozen and four well, a pod took the whole grace period to delete, and commands in it were unavailable.

**Cause.** The chart gives a pod two endpoints, and gave it no pin. Since [half of a list no longer chooses](left-over-map-chose-the-cluster.md), one silent entry held up every command.

**Fix.** The chart sets `VERDICT_CLUSTER` from the cluster file. Its proxy has one endpoint, and the unit and the Compose file give none.

**Test.** `TestAPodWhoseNodeIsFrozenCanBeDeleted`.

**Cost.** None.
