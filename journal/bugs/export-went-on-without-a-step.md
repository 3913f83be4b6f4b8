# An export went on without a step that some group had not confirmed

**Found by** a model-run test of the operator's tools.

**How it showed.** A step had sealed one group, and another was stopped as an export began. That group was back before its turn, so the export exited 0, and lacked the seal.

**Cause.** The export left out a step that not every group had sealed within 2 s. Reading found two more ways to the same end. A group that did not answer the survey counted as one without steps, for backups too.
And once the stewards had made an order of the step, the export no longer looked at it.

**Fix.** The books name the groups of which no majority of caught-up replicas has answered, or sealed. An export's first page is then a `503`, and with `--skip-stopped` those groups are marked as gaps.
The time of a backup's seals stands still. An export also seals the steps that have become orders.

**Tests.** `TestAnExportNamesTheGroupsThatCannotConfirmAStep`, `TestAnExportDoesNotBeginWithoutTheSealsOfEveryGroupUnlessItMarksGaps`, `TestABackupIsNotCompleteBeforeEveryGroupHasNamedItsSteps`.

**Cost.** Once a cluster has had an order or a rule, a plain export in an outage stops at its start, and not at the stopped group.
