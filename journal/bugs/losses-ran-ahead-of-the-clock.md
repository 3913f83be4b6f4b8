# Two losses within seconds could invert their ballots

**Found by** a reader of [the fix that dated generations](two-losses-shared-a-generation.md).

**How it showed.** Losses were accepted in quick succession, and then one that knew of none of them. A proposal won, and the power failed before its decision was stored.
A disk from between the losses came back, and its vote outranked the winner's.

**Cause.** Each node that takes the word begins a generation above the last, whatever the time. So generations ran ahead of the clock, and the later loss, which had only the clock, began below them.

**Fix.** A loss neither begins a generation nor takes effect until the clock has passed every generation that it knows of. It also waits until its store has been open for three seconds,
which is longer than a generation, since a node that has forgotten one has opened its store since (`tooEarly` in `node/bypassed.go`).

**Tests.** `TestAVoteFromLossesInQuickSuccessionDoesNotOutrankTheWinnerAfterOneThatHasForgottenThem` and `TestALossTakesEffectOnlyOnceTheClockHasPassedItsGeneration`.
`TestAVoteFromBeforeALossThatHasForgottenAnotherDoesNotOutrankALaterWinner` no longer leaves ten seconds between its losses.

**Cost.** A loss takes up to two seconds longer for each node that takes the word, and up to 30 s if another node's clock is ahead by so much. It does not wait for a generation that is further ahead.
The node repeats four constants of `replica/generation.go`, and the second test holds the two together.

**What remains.** [A clock that is behind](two-losses-shared-a-generation.md) one that dated an earlier loss.

**Since then.** `accept-loss` [was deleted](../deleting-online-recovery.md), and what was open here went with it.
