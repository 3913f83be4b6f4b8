# An import or a restore forgot that the old cluster had run without TLS

**Found by** a model-run test of the latest fixes.

**How it showed.** `billing:7` won under 0.1.0 without TLS, and after the upgrade [both claimants got `503`](identity-inherited-an-old-win.md).
In a new cluster with TLS, filled from an export or a backup, the winner's retry got `200`, and `billing` with the key `7` got `201`.

**Cause.** Only the old cluster's disks had the note of the run without TLS.

**Fix.** Such a decision leaves its cluster as `"doubted": true`, and the new cluster stores that in the record itself (`paxos.Doubted`). So whichever node can
answer for the record knows the doubt, after any move, recovery or further export. A node that knows of no such run asks a majority of the group
before it exports an old decision, since a spare was never told. A backup also notes the fact in its header, for the lines that 0.2.0 wrote into the folder.

**The other way** was a field of the new cluster's map. A node with an older map can hold the record, and the field would also put in doubt the records that come from a cluster that always had TLS.

**Tests.** `TestAnOldWinIsJudgedInAnotherClusterAsInItsOwn`, `TestANodeThatKnowsOfNoRunWithoutTLSAsksTheOthersBeforeItExports`,
`TestTheOldLinesOfAFolderAreDoubtedOnceItsClusterSaysThatItRanWithoutTLS`, `TestNoDoubtedDecisionIsProposedWhileANodeMayBeUnableToReadIt`, `TestWhoIsToldThatItWon`.

**Cost.** A new encoding of a proposal, so such a line is refused until the map has level 4. Each node asks each group at most once a start, unless that fails or two exports ask at once.

**What is left.** What only 0.2.0 exported or backed up lacks the field. Until the map has level 4, a node goes by its own knowledge.
The choices of a slot that was decided twice lack it too: add it to the line that you keep.
