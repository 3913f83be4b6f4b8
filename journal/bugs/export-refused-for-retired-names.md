# An export was refused for a seal whose names under it were all retired

**Found by** a model-run test of the fixes to exports, as a lead. No release had it.

**How it showed.** Names under `pay/` were retired up to 2025-01-05, and sealed three days further. The export of `pay/2024-` was refused, since it could not state that seal.

**Cause.** [The check](export-inside-a-date-dropped-a-seal.md) asked whether a retirement covered the whole seal, though only the names under the prefix matter.

**Fix.** The export goes on if no name between the two watermarks can begin with its prefix.

**Test.** `TestAnExportThatEndsInsideADateHasItsSealOrIsRefused`.

**Cost.** None.
