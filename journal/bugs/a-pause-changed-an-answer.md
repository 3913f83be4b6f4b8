# A pause of three seconds changed an answer

**Found by** the review of 0.1.0.

**How it showed.** a, b and c decided. The machines a and b were put back to a snapshot, and c paused for 8 s. A rival won 100 of 100 decided slots.

**Cause.** A catch-up among disks of unknown standing did without a seat that nobody had reached for 3 s. That seat may hold the last copy.

**Fix.** It needs a majority of current disks, or every seat that does not say that it has lost its disk, or an operator (`Replica.Settle`).
Each quorum then has a member that has not forgotten and is copied, while at most a minority has forgotten.

**Tests.** The story `a_seat_that_nobody_reaches_is_waited_for`. The checker now lets two of five rollbacks go unnoticed while every seat is
taken for gone, and finds the old rule as the planted bug `settle-passes-over-a-paused-seat`. That scenario is sampled; no complete search of it ends.

**Cost.** After two or more reboots with another node away, [the group waits](waiting-after-reboots.md).
