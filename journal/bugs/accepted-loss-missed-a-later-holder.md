# `accept-loss` on an old map did without a seat's later holder

**Found by** a tester of accepted losses.

**How it showed.** Of four founders, a, b and c held a group. a was cut off and removed, and d took its seat. b lost its disk, started on a's side of the cut, and took a's old map.
`accept-loss` there named only c. Then a and b decided, and so did c and d: 200 of 200 new slots were won twice.

**Cause.** The loss counted only the seats of the map in hand. It asked d, since that map might be old, but went on when d was down.

**Fix.** The command first reads the slot of the next map. Unless a majority says that it is undecided, the loss waits to hear from each staying member that lacks a seat in some group (`unasked` in `node/bypassed.go`).
One that has a later map spreads it. A seat in the lost group is no excuse: that may be the group of the slot, whose answer releases the other groups once it votes again.

A seat that the member is handing over is no excuse either. At first it was, and another tester had a later map give that member a second seat: 200 of 200 slots were won twice.

To count those members towards the majority that a loss may not do without was tried first, and is not enough. If d alone is down, a votes again, and d returns to a seat whose votes it lacks.

**Tests.** `TestALossOnAnOldMapWaitsForAMemberThatIsHandingASeatOver`, `TestALossOnAnOldMapDoesNotDoWithoutAMajorityThatIncludesAMemberWithoutASeat`, `TestALossOnAnOldMapWaitsForALoneMemberWithoutASeat`, `TestALossInTheMapsGroupWaitsForAMemberThatLacksASeatInAnother`,
`TestALossThatCannotCheckItsMapWaitsForANodeThatSharesNoGroupAndIsDown`. The last has the story of `TestALossDoesNotWaitForANodeThatSharesNoGroupAndIsDown`, which required the fault, and now leaves the map's group whole.

**Cost.** None if every node has a seat in every group. Otherwise, while the group of the next map has no majority, the command takes up to 0.75 s longer, and each member that is down must be started, on an empty disk if need be. The `503` names them.

A member that no map in reach has [still cannot be waited for](accepted-loss-on-an-old-map.md#what-no-protocol-can-mend).
