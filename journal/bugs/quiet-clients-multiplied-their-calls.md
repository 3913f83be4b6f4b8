# Quiet Go clients multiplied their calls in an outage

**Found by** [a run on fifteen machines](../the-target-on-fifty-machines.md#a-crowd-multiplies-an-overload).

**How it showed.** A majority was away for 4 s. The retries of 4,000 clients filled their machines, and the overload outlasted the outage.

**Cause.** Each stopped group had a trial every 200 ms. A quiet client has a group for each call, so every call was repeated five times a second.

**Fix.** A group's own trials come after 0.2 s, 0.8 s more, and then every 3 s. The client still makes one trial in every 200 ms, and an answer to it gives every group one (`client/backoff.go`).
That second step made a backlog on slow disks take 3.6 s in place of under 3. So a group with eight waiting calls keeps the old pace, as do the records of `Once`.

**Tests.** `TestAQuietClientDoesNotMultiplyItsCallsInAnOutage`, `TestAQuietClientSoonNoticesTheEndOfALongOutageInEveryGroup`. The fifteen machines were not taken again.

**Cost.** If one group returns while many of a client's others stay away, its calls may wait up to 3.2 s longer.
