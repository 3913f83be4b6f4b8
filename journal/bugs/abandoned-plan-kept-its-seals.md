# An abandoned plan defeated `--seal-later`

**Found by** a model-run test of the operator's tools.

**How it showed.** A plan was applied to one empty directory, and followed by another with `--seal-later`. The import was kept out, and 525 of 2,000 winners were told that
their slots had never been decided.

**Cause.** A plan seals a group of which it finds nothing. The next survey took that marker for the old cluster's. It would also have voided the votes on a disk that only the second plan had.

**Fix.** A directory of an abandoned plan drops its seals in each group of which it has no record, and the new plan gives that group its own.
A note of which markers a plan wrote would not have reached the nodes that copied them.

**Test.** `TestTheSealsOfAnAbandonedPlanVoidNothingThatTheNextBringsBack`.

**Cost.** Such a directory also drops a seal that the old cluster gave an empty group. The report already counts that directory as lost.
