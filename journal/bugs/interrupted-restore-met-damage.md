# An interrupted restore that later met damage needed a new cluster

**Found by:** a model-run test of restores.

**How it showed.** A restore was killed amid its tables. The next run found a bad piece that had been there all along, and `--accept-damage` was then refused for good.

**Cause.** An interrupted load may have reached only a minority, so it must be repeated. Nothing showed that the damage hid no such load.

**Fix.** Before each load a run notes in the cluster how far that goes. `--accept-damage` reads each damaged table up to its first fault, and goes on if no load went further. Damage that was there from the start always passes, since no run sends an unsound piece.

**Tests.** `TestDamageIsAcceptedBeyondEveryInterruptedLoad`. `TestDamageIsNotAcceptedWhereItMayHideAnInterruptedLoad` used to stop the restore before any load, and now stops it in one.

**Cost.** One more request, and one more slot of the control group, for each load of up to 8 MiB.

## What remains

A file can go bad between two runs, in a part that was already sent to a group which is not yet whole. That is still refused, as is any damage after an interrupted run of 0.4.0.
To go on, every replica would have to give up its loads, even one that is frozen, and then show what it holds. That would need all nodes, and a fence for loads.
`TestKnownIssueARestoreNeedsANewClusterIfWhatItWasLoadingIsThenDamaged` shows it.
