# A hung disk kept every read in memory

**Found by.** A model-run test of the core.

**How it showed.** Each batch had one proposal and 100 reads. A node whose disk hung grew by 40 KiB for each vote, to 1.25 GiB in a minute.

**The cause.** A vote that waits for its flush points into its run, and so keeps all of it. The backlog, which ends at 64 MiB, was charged only for the vote.

**The fix.** Once a flush has taken 200 ms, a run is charged whole, both at its home and at the others. To do so always would make a busy node put its repairs off.

**The test.** `TestAVoteBehindAHungFlushIsChargedForTheReadsOfItsRun`.

**The cost.** A slow disk stops taking votes somewhat sooner.
