# A stale disk or a silent group brought retired decisions back

**Found by** a model-run test of the operator's tools, in [the fix for half-done steps](tools-took-a-loose-step-for-all-groups.md).

**How it showed.** Release 0.2.0 retired names without a date in all groups while one node was down. A recovery that had only that node's disk for some groups served them again.

**Cause.** The plan took any undamaged disk without the marker for proof that the step had missed its group. A backup did the same with a group that had not answered, even if 0.2.0 had already recorded the step in the folder.

**Fix.** A plan spares a group only if most of its replicas lack the marker, or a disk that has heard of the step and is behind in no other group.
In a backup, a step that 0.2.0 recorded holds for each group until that has answered.

**Test.** `TestAGroupIsSparedALooseStepOnlyIfItsDisksCanTell`, `TestAStepThatTheLastReleaseRecordedHoldsUntilItsGroupIsHeard`.

**Cost.** Where the step did miss a group, and only a minority is left that never heard of it, the names are retired. Those disks look the same in both cases.
So does a disk that stopped in the middle of a step, if no other shows that it is behind: its groups are spared.
