# An old node rejoined, and backups through it lost claims

**Found by.** A model-run test of upgrades.

**How it showed.** A node of 0.3.0 on an empty disk joined a cluster of format 5. Backups through it left out chains and claims, and passed as complete. After a restore a rival won a claimed name.

**The cause.** That release only drops a map that it cannot read, and its peers went on serving it.

**The fix.** Each hello says which levels of the map its sender reads, and which level its map has. A node refuses a peer that cannot read its map, and ends such a link when the map rises.
From this release on, a node that meets a later map in a hello exits. The level is a required field of the hello, so 0.4.0 also logs why it is refused.
Nodes of 0.3.0 and 0.2.0 are refused at any level, and the code that sent them no runs and no ranges is gone.

**The test.** `TestALinkEndsWhenTheMapRisesBeyondWhatANodeReadsAndThatNodeIsTold`, `TestANodeThatNamesNoLevelIsRefusedOnceTheMapHasFormat6`, and "one node too late" in `TestEveryReleaseIsUpgradedInPlace`.
That test upgraded 0.2.0 and 0.3.0 one node at a time. It now does so for 0.4.0, and shows that the others are refused and then upgrade whole.

**The cost.** A cluster of 0.3.0 stops once, or passes through 0.4.0. On that way one cut link can still stop a half-upgraded cluster after a reboot, since 0.3.0 takes no relayed introduction.
The same scene between 0.4.0 and this release ends with a vote after 0.2 s: see "a new node reboots beside a cut" and its twin in that test.
