# `--seal-later` could not take back an earlier recovery's seals

**Found by** reading, after [an abandoned plan](abandoned-plan-kept-its-seals.md).

**How it showed.** A recovery with losses lacked the flag, and its nodes ran. A second one had it, yet the import was kept out, and winners were told "never decided".

**Cause.** Nothing told a seal that the old cluster had finished from one that a plan had imposed.

**Fix.** A plan writes to the control group which groups had not finished each seal. A plan with the flag drops the seal in just those, and one without it passes the note on.
To drop it everywhere would let a lone vote be finished where the old cluster had called the slot void.

**Test.** `TestSealLaterTakesBackTheSealsThatAnEarlierRecoveryImposed`.

**Cost.** One more kind of entry in the store's log. If every disk of the control group is lost between the two recoveries, so is the note: see [what a plan then does](plan-met-what-an-earlier-one-left.md).
