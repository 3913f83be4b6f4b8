# A watch of a longer prefix was not told of half-retired names

**Found by** a model-run test of the operator's tools.

**How it showed.** After the import, restore or recovery of [a half-done step](half-retired-under-a-longer-prefix.md), a deleted name read as retired. A watch of its prefix became complete with neither a decision nor a retirement.

**Cause.** Such names are only sealed, and the feed looked at retired markers alone.

**Fix.** The nodes pass half-retired spans on with their retirements, and a watcher gets the spans that a listing of its prefix names. It still gets the decisions that were kept.
An earlier look had asked for a new kind of event, lest a reader drop those. But `retired` says only that decisions may be missing, and the original cluster sends the same line.

**Test.** `TestWhatAHalfDoneStepOfTheLastReleaseHasKeptSurvives`.

**Cost.** While somebody watches, a node walks a replica's retired markers once after each change of its markers.
