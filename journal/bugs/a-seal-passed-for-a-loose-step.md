# A seal passed for a loose step, and exports retired names that were kept

**Found by** a model-run test of the fixes to exports. No release had it.

**How it showed.** A cluster that never ran 0.2.0 had a rule on `pay/`, and names such as `pay/2025/03/01JB`, which the rule keeps. It was sealed and moved, one export a year.
The first import closed the other year's names. The second dropped their decisions, and exited 0.

**Cause.** [An earlier fix](later-seal-hid-half-retired-names.md) took any seal over a watermark for the trace of a loose step. Exports wrote that span as retired.

**Fix.** Only a marker that is itself loose counts.

**Tests.** `TestExportsOfASealedClusterRetireNoNameThatItsWatermarkKeeps`, `TestOnlyALooseMarkerMakesANameHalfRetiredAndNoLaterStepHidesIt`.

**Cost.** The lesser bug is back in part: under a seal of the whole prefix, half-retired names read as sealed. None can be won, and no decision is lost.
