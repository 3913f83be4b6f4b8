# A revisit and the judge of records passed what they had not read

**Found by** a model-run test of the checker.

**How it showed.** Half of 40,000 slots were absent. `verdict bench --revisit` was stopped after some 260 reads, by a signal or by `--duration`, and exited 0. And if two records of `verdict chaos` were joined in one file, only the first was judged, so two winners could pass.

**Cause.** A slot that was never asked for was no miss. The judge stopped at the first summary of a file.

**Fix.** A revisit without `--rate` exits 4 unless it has asked for every slot, and one with `--rate` if it has asked for none. The judge refuses a file that goes on after its summary.

**Test.** `TestARevisitThatEndsEarlyIsNoPass`, `TestRecordsThatAreJoinedInOneFileAreNotJudgedByTheFirstAlone`.

**Cost.** None.
