# An import skipped a retirement, and applied its seal

**Found by** a model-run test of the operator's tools.

**How it showed.** A day was sealed, and later retired by a rule. Its month was imported with `--wider-retirements=skip`. Every paid slot of that day then said that it had never been decided.

**Cause.** A seal says that whatever the export lacks was never decided. That is true only together with the retirement.

**Fix.** The import leaves out each seal that a skipped retirement may overlap.

**Test.** `TestAnImportSealsNothingOfWhichItSkipsTheRetirement`.

**Cost.** A seal that the watermark cuts in two is left out whole.
