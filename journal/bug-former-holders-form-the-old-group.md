# Former holders can form the old group again

**Found by** a model-run test of the core. **It is open.**

**How it showed.** c and d died and were replaced, and then e's seat moved too. a and b were put back to snapshots from before all that. c and d returned, e started empty, and the new holders were out of reach.
a and b voted, and a rival won 20 of 20 decided slots. One move is enough if it finishes while d and e are cut off, and its former holder c is the one that starts empty.

**Cause.** A catch-up goes by the holders that its sources know of. So the minority that may forget is counted in every group to which a snapshot goes back, and not only in the present one.

**Why no protocol mends the first case.** Take a cluster in which no seat ever moved: c and d restart, a and b reboot, and e gets a new disk. The five hold the same bytes, and get the same messages. That cluster must go on.
To wait for every spare would not help, since the new holders may have joined after the snapshots. Nor would refusing beside an empty disk: with e put back too, it looks like any loss of power.

**What was tried for the second case.** A new holder reported that it votes only once pages from a majority of the other seats had shown its claim. Then no move ends while one node of three is down, or two of five.
`verdict check --replicas 3 --proposers 1 --crashes 0 --move --steps --prompt --no-joins --progress` shows that in eight steps, and three tests of package `node` fail, so it was not kept. Nor would it change what a and b see: it only keeps
the former holder a member, so that its empty disk is a third loss. Left to try: finish as now, but have the command hold back the word that the old node holds nothing.

**Tests.** `TestKnownIssueFormerHoldersFormTheOldGroupAgain`, `TestKnownIssueAnEmptiedFormerHolderUndoesAFinishedMove`.
