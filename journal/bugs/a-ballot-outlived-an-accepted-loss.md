# A ballot from before `accept-loss` outranked a later winner's

**Found by** a reader of the loss's code, as a case of two losses. The checker then showed that one is enough.

**How it showed.** A proposal won after a loss, and its decision was not yet stored. Then a node came back that the loss had done without, with a vote or an open round from before.
That one's proposal was decided too. So it was if a lost disk turned up again, or if a second loss copied such a node.

**Cause.** A loss forgets promises, so ballots started over. The later winner could have a lesser ballot than the old loser, and the home's ballot always is one.

**Fix.** Each loss begins a generation before it takes effect (`replica/generation.go`). A generation's rounds are above all earlier ones, and acceptors reject any ballot below them.
It is the upper part of an incarnation's count, so no format changes. The clock only orders two losses of which the second has forgotten the first.

**Tests.** `TestAVoteOnANodeThatALossDidWithoutDoesNotOutrankALaterWinner`, `TestAVoteOnALostDiskThatTurnsUpDoesNotOutrankALaterWinner`, `TestAVoteFromBeforeAnEarlierLossDoesNotOutrankALaterWinner`,
the story `a_vote_from_before_a_loss_does_not_outrank_a_later_winner`, `verdict check --accept-loss --unvoted`, and the planted bugs `loss-begins-no-generation` and `earlier-generation-served`.

**Cost.** A group in which a loss has taken effect never skips phase one again: each decision takes two round trips and two flushes. Only a [new cluster](../../docs/backup.md#moving-to-another-cluster) undoes that.
The loss makes one more short copy. A node of 0.1.0 follows the rounds, but each of its proposals is rejected once first. It rejects no old ballot itself, so the fix is whole only once all are upgraded.

**Two cheaper designs were rejected.**

- A home ballot for each generation, above the earlier rounds. That needs a majority's promise for all slots, which 0.1.0 does not keep: its round 1 could choose, and the home would overrule it unasked.
  A mixed or downgraded group would get a new wrong answer.
- No generation if every seat was copied and none emptied, as in a move to new disks. But those may be old backups, whose originals turn up later.
