# Bursts within the rate limit lost their connection

**Found by** a model-run test of leads.

**How it showed.** An identity with a rate of 200 sent 140 reads every 0.9 s. After 10 s the node closed its connection.

**Cause.** Pauses under a second apart made one run, and the gaps between them counted as time spent paused.

**Fix.** A gap of over 100 ms shortens the run.

**Tests.** `TestBurstsThatEachMeetAShortPauseAreNoFlood`.

**Cost.** None.
