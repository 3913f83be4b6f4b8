# The export of one hour could not be resumed after a retirement

**Found by** a model-run test of the fixes to exports. No release had it.

**How it showed.** An export of `log/2026-01-08T12` was interrupted, and `log/2026-` was retired. Every `--resume` then failed, and said to wait. So did an export that the retirement overtook.

**Cause.** A page cuts each retirement to the export's prefix. [An earlier fix](old-node-exported-a-wider-retirement.md) took that for a half-done step of 0.2.0 whenever a letter followed a date in the prefix.

**Fix.** Before it fails, the export reads the books. If an order retires its whole prefix, finished or not, it writes that retirement and goes on.

**Test.** `TestAnExportOfOneHourGoesOnAfterAnOrderHasRetiredIt`.

**Cost.** One more request, in that case only.
