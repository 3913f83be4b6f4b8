# Step 8 of the upgrade from 0.1.0 founded the cluster again

**Found by** a model-run test of the operator's tools.

**How it showed.** The machines rebooted during the upgrade, without their data volumes. `verdict bootstrap` exited 0, and rivals won decided slots.

**Cause.** Such a cluster has no record and no lasting counters yet, so nothing on the nodes showed that it had run. But its cluster file did, and was not asked.

**Fix.** A file whose format is older than `bootstrap` is never founded. The command only records that cluster if it runs, and otherwise says to check the volumes.

**Test.** `TestBootstrapDoesNotFoundAClusterOfTheFirstReleaseAgain`.

**Cost.** A file of 0.1.0 that was never used needs a new `verdict init`.
