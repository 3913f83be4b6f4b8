# A backup's folder was judged by its segments' numbers

**Found by:** model-run tests of the operator's tools, and of the design.

**How it showed.** With one merged segment cut short and all its parts sound, `restore --accept-damage` left out 3,620 of 3,650 decisions. And
`backup verify` exited 0 after another cluster's segments had been copied into the folder.

**Cause.** Any file whose numbers lay within a merged segment's counted as its part, and was passed over before either had been read. Pruning would
have deleted the other backup's files too.

**Fix.** An unsound segment gives way to its parts. If they are all there, the restore needs no flag, and keeps the time and the seals; `verify` still
names the file. A part must show by its header that it belongs. Two backups of one cluster differ in no field of their middle segments but random links, so
headers now have a random id of the folder. Following the links instead was rejected: a sound copy may hold only the first few parts.

**Tests.** `TestTheSoundPartsOfADamagedSegmentAreRestored`, `TestAnotherBackupsSegmentsAreNoPartsOfAMergedOne`.

**Cost.** `status` reads the parts' headers too. Release 0.2.0 ignores the new field. Middle parts of two folders that it began for one cluster still
cannot be told apart, which leaves the stated time true.
