# `accept-loss` left a seat with two holders that voted

**Found by** a tester of the fixes; the third case by reading the first.

**How it showed.** A seat was changing hands, and a loss was accepted. Slots that were first proposed and won *after* it were won again, 200 of 200, with no further harm to any disk.
The old holder and two others were one majority of five, and the heir with the remaining two was another.

**Cause.** An heir's claim fences the old holder because a majority has flushed it. A loss does without that majority. There were three cases:

1. The heir had voted and was down, and no disk in reach knew of its claim. The node left such an heir out of `SetHeirs`, so the loss went on with the old holder. The checker's search for wrong answers never left one out.
2. The heir was up, but reached only the old holder. Since [another fix](accepted-loss-waited-for-its-own-heir.md), that one copied its records, and ignored the epoch on its pages.
3. The heir had claimed, and stood in for an old holder that was down with two others. Those three had not heard of the claim.

**Fix.** A loss waits for the claim of every heir in the map, in reach or not (`heirs` in `node/copying.go`). An old holder waits until it has copied its heir, and retires if a page shows a claim.
And a loss is held back while the nodes out of reach could fill a majority of the seats, counting old holders and removed newcomers (`otherMajority` in `node/bypassed.go`). The `503` names a node to start.

**Tests.** `TestALossWaitsForAnHeirThatIsDownAndMayHaveVoted`, `TestAnOldHolderThatAcceptsALossRetiresIfItsHeirHasClaimed`, `TestALossAtAnOldHolderWaitsForItsHeirThatIsDown`, `TestALossDoesNotDoWithoutAMajorityThatIncludesAnOldHolder`.
The wait for a claim is the core's rule, with the planted bug `loss-passes-over-an-heir`. The other two rest on the map, and the checker does not drive them. The simulator draws no loss during a change.

Two older tests accepted a loss while an heir had never been started, which nobody in reach can tell from case 1. `TestALossKeepsWhatARemovedNewcomerHasThatNeverClaimed` now starts it.
`TestAVoteFromBeforeAnEarlierLossDoesNotOutrankALaterWinner` now leaves its old votes on a member, in place of a removed newcomer.

**Cost.** Such a group stays stopped until the named node runs. If that is gone for good, or never came, the operator starts a machine under its name on an empty disk.

**What remains.** This fix [miscounted removed newcomers](accepted-loss-left-a-removed-newcomer-its-vote.md), which is mended. A loss cannot wait for an heir that [no map in reach has](accepted-loss-on-an-old-map.md).

**Since then.** `accept-loss` [was deleted](../deleting-online-recovery.md), and what was open here went with it.
