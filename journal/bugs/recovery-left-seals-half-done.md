# After a recovery, sealed slots read as undecided

**Found by** a model-run test of the operator's tools.

**How it showed.** A seal was under way when the cluster stopped. After the recovery, proposals got `410` and reads `404`, until somebody ran `verdict seal`.

**Cause.** A plan can only close a span in a group that has records, and nobody took the second step.

**Fix.** The stewards finish the seals that the plan imposed. One that holds the plan's bridges waits for `verdict open`, since to finish it decides them, and
`--seal-later` could then no longer take them back.

**Test.** `TestARecoveredClusterFinishesAHalfDoneSeal`.

**Cost.** A few reads whenever a steward of a recovered cluster starts.
