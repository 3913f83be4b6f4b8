# `--accept-damage` dropped sound data, and could not be interrupted

**Found by:** a model-run test of backups.

**How it showed.** One bad bit in an index cost the whole table, and one in the length of a piece cost all later pieces. After a kill, every further run exited 3.

**Cause.** Only the index named the data. A run did not record what it left out, so the next could not know that it would repeat every load.

**Fix.** The data is found by its name, and each sound piece by its checksum. The cluster's map has a hash of what is left out, and a run with the same hash goes on. Of a damaged segment, the header and each member that passes its own checksum are used. One whose header is damaged was [at first left out whole](a-lost-header-cost-its-segment.md).

**Test.** `TestAcceptedDamageCostsOnlyThePiecesThatAreDamaged`, `TestAcceptedDamageCostsOnlyOneWriteOfAMergedSegment`, `TestAnInterruptedRestoreOfTheSameDamageGoesOn`.

**Cost.** A damaged table is read twice more, and a damaged segment is held in memory.
