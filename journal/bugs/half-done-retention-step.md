# A retention step that was cut short was never finished

**Found by** a model-run test of the operator's tools.

**How it showed.** A rule took a step while some groups were stopped, and was then unset. Those groups returned, kept their slots under the watermark, and decided new ones there.
An export, a backup and a recovery each dropped 184 of them, with exit 0.

**Cause.** A step recorded nothing, and relied on the next one. None follows an `unset`, a longer period, or a loose step of 0.2.0. The tools take one group's marker for the whole cluster's.

**Fix.** The markers are the record. Every holder of the control group surveys the dated markers of all nodes, and takes a watermark that any replica has retired to every group.
A watermark that is only sealed may be an order's, and was left until [a later fix](step-that-only-sealed.md). A loose one of 0.2.0 is spread in its strict form.
The first fix finished both as they were, and a second model-run test showed two deletions: of sealed decisions that a late rule had not reached, and of names without a date after an upgrade.
To record each step in the ledger would add a version every ten seconds for ever, and would miss the steps of 0.2.0.

**Test.** `TestAStepReachesTheGroupsThatWereStoppedThoughItsRuleHasEnded`, `TestALooseStepThatAnUpgradeCutShortIsFinishedOnlyForNamesWithADate`, `TestTheEndOfARuleRetiresNothingThatIsOnlySealed`.

**Cost.** Once a cluster has had an order or a rule, each holder of the control group asks each node one question every three seconds. A group that returns serves the names for some seconds more.

Two further bugs were left: [a loose step in the tools](tools-took-a-loose-step-for-all-groups.md), and [a step that only sealed](step-that-only-sealed.md).
