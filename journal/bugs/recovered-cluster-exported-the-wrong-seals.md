# A recovered cluster exported the wrong seals

**Found by** a model's reading of the backup.

**How it showed.** If the control group's disks were lost, exports and backups had no seal, though every group did. With `--seal-later` they had seals before the import,
so a restore would have called the lost decisions void.

**Cause.** Both take the seals from the receipts, which a recovery keeps or loses apart from the markers.

**Fix.** The plan writes what it has sealed into the control group, under the new id, or else that groups may lack the old seals. The books go by that.

**Tests.** `TestARecoveredClusterExportsTheSealsWhoseReceiptsAreLost`, `TestARecoveredClusterExportsNoSealThatWaitsForAnImport`.

**Cost.** One slot for each seal, and two more listings whenever a recovered cluster reads its books. After `--seal-later` with losses, the old counts are no longer shown.
