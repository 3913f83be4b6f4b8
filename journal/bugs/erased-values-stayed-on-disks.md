# Values that were reported as erased stayed on disks

**Found by** model-run tests of retention and of the store.

**How it showed.** Minutes after a retirement, with `verdict_store_erasing` at 0, the values were in the log of a spare that had once stood in,
and in the damaged files of a node whose erasure had met a bad block.

**Cause.** A node without seats gets no marker. And damaged files were judged by their `MARKERS`, which call a span deleted before any table is erased.

**Fix.** A store erases every record once it has discarded its last seat, and again at each start without seats. Damaged files count as holding
whatever is retired, unless their manifest shows that the erasure had ended. While they cannot be removed, `verdict_store_erasing` is 1.

**Tests.** `TestANodeThatHasDiscardedItsLastSeatKeepsNoRecord`, `TestDamagedFilesHoldWhatIsRetiredUnlessTheirErasureHadEnded`.

**Cost.** A spare that has held seats overwrites its two logs after each start.
