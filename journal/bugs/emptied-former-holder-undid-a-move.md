# An emptied former holder undid a finished move

**Found by** a model-run test of the core.

**How it showed.** c's seat moved to f while d and e were cut off, and `node apply` exited 0. a, b and f decided. Then a and b were put back to before the move,
c started empty, and f was out of reach. A rival won 20 of 20 decided slots, though only two members had forgotten.

**Cause.** A new holder votes once a majority has its claim, and the old holder may be one of that majority. So c's disk still guarded the group after the map had let it go.

**Options.**

| | |
|---|---|
| Finish only once a majority of the other seats has the claim. | Built, and dropped. No move ended beside a bare majority, which broke the checker's progress and three tests. Nor did it change an answer: it only kept c a member, so that its loss was a third. |
| Finish as before, but have the command wait. | Not built. It changes no answer either, and healing has no command. |
| Vote only once a majority of the other seats has the claim. | Not built. Two failures just after a claim would stop a group of which four nodes are up. |
| **Give notice before the claim.** | Chosen. A notice fences nobody, so the old holder votes for as long as it takes. |

**Fix.** `replica/notice.go`. A new holder claims only once a majority of the other seats has flushed that the seat was granted to it. A catch-up that finds such a notice,
no claim and no current majority waits for the new holder, unless the old holder's disk is current. That also covers an old holder that is put back, or declared lost.
Groups of three give no notice. An emptied former holder does no harm there, and the notice made a removal wait for a member whose disk hangs. A former holder that is put back with one other node is a majority put back.
A node of 0.2.0 stores no notice, and a move does not wait for it to.

The first version passed every test, and still gave two winners on real processes: a learner claimed at its grant, on the pages that it already had.

**Tests.** `TestAFinishedMoveOutlastsTheFormerHoldersDisk`, `TestALossOfPowerAfterANoticeWaitsForTheNewHolder`, `TestAMoveEndsBesideSeatsOfTheLastRelease`.
The checker drives the rule with `--reticent`, for safety and progress. No rung is known to find the bug itself.

**Cost.** One more round trip and flush for each move. A new holder that dies between its notice and its claim is waited for after a loss of power, as one that had claimed always was.
`node lost` or `vouch` ends that wait. Headers, pulls and pages have an optional field each.
A member whose disk hangs stores no notice, so with another down no seat moves. The old holder votes meanwhile. One test of package `node` has that scene, and now delivers the notice before the disk hangs.
