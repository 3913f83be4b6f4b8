# Two losses within four minutes shared their ballots

**Found by** a reader of [the fix that brought generations](a-ballot-outlived-an-accepted-loss.md).

**How it showed.** Two nodes of three accepted a loss. One was emptied again, and accepted a second loss with the third, which knew nothing of the first.
A proposal won, and the power failed before its decision was stored. The other node returned with a vote from between the losses, and the slot read as that one's.

**Cause.** Only the clock orders two such losses, and it counted in steps of 256 s. It was also read when the word was given, which may be long before it takes effect.

**Fix.** The steps are 2 s, and the clock is read as the generation begins. **Test.** `TestAVoteFromBeforeALossThatHasForgottenAnotherDoesNotOutrankALaterWinner`.

**Cost.** In a group that has had a loss, every eighth claim of a seat begins a generation, so the proposals in flight are rejected once. Clocks order losses until 2059.

**What remains.** Each node that takes the word may add a step. [A wait](losses-ran-ahead-of-the-clock.md) now covers those seconds, but not a clock that is behind. Nothing in reach of the second loss shows that there was a first, so whatever rounds it picks, the first may have used greater ones.
`TestKnownIssueALossWithAnEarlierClockThanAForgottenOneHasLesserBallots`.

**Since then.** `accept-loss` [was deleted](../deleting-online-recovery.md), and what was open here went with it.
