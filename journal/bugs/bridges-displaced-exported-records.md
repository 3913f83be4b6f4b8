# A recovery's bridges displaced records that an export held

**Found by** a model-run test of the operator's tools.

**How it showed.** A log of `once` had 200 slots, all exported. After a recovery the import exited 3, and some of them held a copy of the last record for ever.

**Cause.** The plan stored its bridges as votes. The sweeper finished those, and so did the import's own proposals.

**Fix.** The plan only names the logs, in slots of the control group. A node bridges a log before a client reads any of its slots, before it is sealed, and before `verdict open`.
Only in a log that the plan seals, where no import can win, are the bridges still votes.
To bridge at the end of an import would have displaced a second file's records. To let a proposal overrule such a vote would have been a new rule of the core.

**Tests.** `TestARecoveryBridgesOnlyTheGapsThatAnImportHasLeft`, `TestOnceDoesNotRunAgainAfterARecoveryHasLostSixteenSlotsInARow`.

**Cost.** Until the cluster is opened, a node's first read of `once` needs the control group. Its first read of a long log waits up to half a second for the bridges, or gets `503`.
