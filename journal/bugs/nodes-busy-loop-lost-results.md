# Node lost results while its event loop was busy

**Found by** a model-run test of the clients.

**How it showed.** 400 actions each ended with 50 ms of work. On a sound cluster 161 were told that their results may not be recorded, and 90 never were.

**Cause.** An end had 10 s by the clock, which the other actions used up.

**Fix.** Its time is counted second by second, as in Python. A result that still gets no answer [stays owed](withdrawals-were-given-up.md).

**Test.** `TestNodeRecordsAResultThoughItsEventLoopIsBlocked` in the conformance suite.

**Cost.** None.
