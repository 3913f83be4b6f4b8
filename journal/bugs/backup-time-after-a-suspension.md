# A backup stated too late a time after its machine was suspended

**Found by:** a model-run test of common incidents, with a build whose clock was patched.

**How it showed.** `verify` said "complete" up to 15 s after 900 decisions that the folder lacked.

**Cause.** The stated time was the wall clock less a lag by the monotonic clock, which stands still during a suspension. An event that had waited in
the socket got the time of waking.

**Fix.** The time is also counted on from the wall time at which the connection began, and the earlier of the two is stated. Counting on alone would
be too late after the clock is set back. When the wall clock jumps ahead, the watch begins again, so that the time does not lag.

**Test.** `TestTheStatedTimeIsTrueAfterASuspensionOrAStepOfTheClock`, which is given the clocks' readings. No real machine was suspended.

**Cost.** None.
