# A save on a small disk waited for ever

**Found by** a model-run test of [the last fix](saves-that-gave-up.md).

**How it showed.** A store had filled a volume of 128 MiB, and its manifest was deleted. The node waited for room that nobody could make, and SIGTERM did not end it.

**Cause.** The save waited for 32 MiB on any disk. On a small one the store keeps less than that free, since it scales its reserves down. And the deleted logs stayed open once they were copied, so they took their room twice.

**Fix.** Both use `datadir.ScaleReserve`, and each log is closed after its copy.

**Tests.** `TestASaveOnASmallDiskWaitsForNoMoreThanItsReserve`, `TestASaveFreesTheDeletedLogsBeforeItCopiesATable`.

**Cost.** None. A save still needs room for its largest file, and waits until the volume has that.
