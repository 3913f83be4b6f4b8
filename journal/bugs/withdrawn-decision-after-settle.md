# A replica could give a withdrawn decision after `settle`

**Found by** the review of 0.1.0.

**How it showed.** A slot was decided twice, and settled while one replica was away that held only the withdrawn decision. `verdict settle` exited 0
with a warning, and that replica answered with its decision until repair reached it, or for as long as it was cut off.

**Cause.** A replica answers for a decided slot without asking the others, and a settlement needed only a majority.

**Fix.** A settlement has two steps. First every replica of the slot must store the conflict, after which it refuses the slot. Only then is the
settlement sent, and a majority will do for that. If a replica is away, nothing is withdrawn, and the command exits 4 and names it.

**Tests.** `TestASlotIsNotSettledWhileAReplicaDoesNotKnowOfTheConflict`. `TestASettlementOutlastsAReplicaThatMissedIt` now has its replica fail between the steps.

**Cost.** A slot in conflict stays refused until all its nodes are up, or have been replaced. One more round of flushes for each settlement.

## What no protocol can mend

Both cases begin after a slot has been decided twice, by `accept-loss`, `vouch` or a fault that cannot be detected.

**A first decision that survives only as a vote stays unseen.** Let a, b and c vote for v, and a caller be told so. Then a and b lose their disks, the
loss is accepted without c, and w is decided. In a second run only c ever voted for v, nobody was told, and all else is the same. When c returns, every disk
holds the same bytes in both runs. The second is common after any lost proposal, so to call it a conflict would refuse slots that were decided once.
Storing the decision on a majority before the answer moves the problem by one step: a and b may be two of that majority, and the third lost too.
`TestKnownIssueADecisionThatSurvivesOnlyAsAVoteIsNoConflict` plays it.

**Until the two decisions meet, each replica gives its own.** To c, cut off with v, nothing shows that the others went on without it. It could refuse every
decided slot whenever it reaches no majority, and ask one for each read otherwise. That would not keep promise 1, which the second decision has broken:
callers have by then been told both.
