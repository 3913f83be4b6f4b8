# A restore bridged gaps that its next run would have filled

**Found by** a model-run test of the operator's tools.

**How it showed.** `restore --accept-damage` lacked a segment with ten records of a log of `once`. The segment turned up, and the next run exited 3 over `j/once/23`.

**Cause.** Each run ended by deciding its bridges, though a further run or an import may follow until the cluster is opened.

**Fix.** A restore only names its long logs, in the control group. The nodes bridge them before a seal or the opening, as after a recovery.
Nodes of 0.2.0 cannot, so a restore into those bridges as before.

**Test.** `TestARestoreBridgesNoGapThatALaterRunOrAnImportMayFill`.

**Cost.** One more route, and one slot for each long log. `verdict open` takes the time that the restore saves.
