# Imports, restores and recoveries dropped what a half-done step of 0.2.0 had kept

**Found by** a model-run test of the operator's tools.

**How it showed.** A retention step of 0.2.0 had reached one group of three. The other two still served their names such as `r/2024/03/01HR7`. After an import, a restore or a recovery those were retired.

**Cause.** Each tool gave one group's loose marker to all groups. The stewards spread only its strict part.

**Fix.** The tools retire the strict part everywhere, and the rest only where no decision is kept.

- An import retires the rest at its end if the file has no decision there, and otherwise seals it.
- A backup also holds the decisions from before the step. So it records which groups have the marker, and a restore leaves out only theirs.
- A recovery leaves the marker to an undamaged survivor of the group, and closes the names.

A void slot under such a seal is answered as retired, since it may have had a decision. To retire only the strict part would let deleted names be won again.
To retire by group would not fit a cluster with another number of groups.

**Test.** `TestWhatAHalfDoneStepOfTheLastReleaseHasKeptSurvives`, whose marker is written into the stores by the test.
The first fix asked only once, and a second model-run test got deleted values back from a backup that began in an outage: `TestABackupIsNotCompleteBeforeEveryGroupHasSaidWhatItHasRetired`.

**Cost.** For each loose marker, a backup asks every group whenever its feed connects, and is not complete until all have answered. It keeps the names of a group that never did.
An import needs map format 4 for a loose marker, and in an open cluster the names without a date can be won until it ends.

**What no restore can know.** A folder that only 0.2.0 has written does not say which groups had the marker. It counts for all, as it did.
