# A large batch was given up while its answer arrived

**Found by** the review of 0.1.0.

**How it showed.** 1,000 reads of 64 KiB over 100 Mbit/s failed at any timeout.

**Cause.** An attempt had 3 s in all, and its hedges shared the link with it.

**Fix.** The 3 s count from the last part that arrived, and a large request gets a second more for each 128 kB. An
answer that is arriving is not hedged. In Java, a probe that waits behind it no longer ends the connection.

**Test.** `TestABatchWhoseAnswerIsStillArrivingIsNotGivenUp`, `TestABatchIsNotGivenUpBecauseAProbeWaitsBehindIt`.

**Cost.** A node that trickles an answer keeps the call until its deadline.
