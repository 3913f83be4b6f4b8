# A second recovery forgot the first one's `--seal-later`

**Found by** a model-run test of the fixes to recovery.

**How it showed.** A recovery with losses had `--seal-later`, and a second one came before the import. Without the flag, it reported no loss and sealed 52 lost slots of 200 for good.
With the flag, exports had the seal, so a cluster that was made from one called those slots never decided.

**Cause.** A plan doubted the seals only if it found losses itself. After the first recovery every group was sound.

**Fix.** A survey says which seals each group has finished, and a seal's receipt counts as a trace of it. If a group of a recovered cluster lacks one, the plan treats the seals as after a loss.
If the last plan had left them out, a plan without `--seal-later` is refused. To copy the first plan's flag would not do, since it stays set after the import.

**Test.** `TestASecondRecoveryLeavesOutTheSealsThatStillWaitForAnImport`.

**Cost.** A survey has one more bit for each seal and group.
