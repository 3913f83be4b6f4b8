# `once list` left out open runs

**Found by** a model-run test of the clients, with no fault.

**How it showed.** `verdict once list --open` exited 0 without some runs whose fencing number was 2 or more: 5 of 5 from Java, and about 1 in 20 from Python and Node.

**Cause.** The packages read the clock twice for one claim, so its two times could differ. `ListRuns` took such a claim for a renewal, and dropped it if the slot before it was decided.

**Fix.** A claim is dropped only if the slot before it holds a claim with the same fencing number. That also lists the records which are already stored.
The packages now read the clock once, for the sake of older commands. Three more mistakes of the listing were mended with it:

- It read 16 slots past a run's first claim, and not past its last renewal. After a gap, a run that had ended was also listed as in progress.
- So was a claim that stands after a result which a restore has copied into a gap.
- A value that is no record hid the open run before it.

**Tests.** Six more logs in `TestListRunsGivesTheLastRunOfEachName`.

**Cost.** A listed run without an outcome has its log read again if that is over 16 slots long.
