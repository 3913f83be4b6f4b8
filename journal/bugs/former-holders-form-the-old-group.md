# Former holders can form the old group again

**Found by** a model-run test of the core. **[Stamps](../stamps.md) mend it,** unless c and d were away since before the snapshots.

**How it showed.** c and d died and were replaced, and then e's seat moved too. a and b were put back to snapshots from before all that. c and d returned, e started empty, and the new holders were out of reach.
a and b voted, and a rival won 20 of 20 decided slots. One move was once enough, and [that is mended](emptied-former-holder-undid-a-move.md).

**Cause.** A catch-up goes by the holders that its sources know of. So the minority that may forget is counted in every group to which a snapshot goes back, and not only in the present one.

**Why no protocol mends that last case.** Take a cluster in which no seat ever moved: c and d restart, a and b reboot, and e gets a new disk. The five hold the same bytes, and get the same messages. That cluster must go on.
To wait for every spare would not help, since the new holders may have joined after the snapshots. Nor would refusing beside an empty disk: with e put back too, it looks like any loss of power.

**Test.** `TestFormerHoldersDoNotFormTheOldGroupAgain`.
