# `accept-loss` left a removed newcomer its vote

**Found by** a tester of [the last fix](accepted-loss-left-a-seat-two-holders.md); cases 3 and 4 by working through the states of a seat.

**How it showed.** A newcomer voted and was removed before its change ended, and a loss was accepted while it was cut off. Slots that were first proposed after the loss were won twice, 200 of 200.

**Cause.** The rules that hold a loss back had exceptions, and each let a removed newcomer's term stand:

1. `otherMajority` left out a seat whose heir had voted. For a replica's own seat it read that from the old holder's pages, so a second heir took itself to have voted.
2. It gave its verdict as a list of names, and did not name removed newcomers. A majority of those alone held nothing back.
3. `heirs` did not wait for a holder that was down and taking its seat back, so the group went on in a term below the newcomer's.
4. So did a loss at an old holder, which does not wait for a claim in its own seat.

**Fix.** The exceptions are gone: a loss takes every node to have voted that the map allows to have. It waits for the claim of every moving seat, copies each node in reach after the last claim,
and is held while the rest could fill a majority. At an old holder it waits for every removed newcomer. The argument stands above the code, in `node/bypassed.go`.

A removed newcomer on an empty disk runs no replica, and an heir that knows of its claim waits for it while it is up. So one that the loss has copied since the last claim no longer counts, and can be stopped again.

**Tests.** In the order of the cases: `TestALossAtASecondHeirDoesNotDoWithoutAMajorityThatIncludesTheFirst`, `TestALossDoesNotDoWithoutAMajorityOfRemovedNewcomers`,
`TestALossWaitsForAHolderThatIsDownAndTakesItsSeatBack`, `TestALossAtAnOldHolderWaitsForARemovedNewcomer`. The way out is `TestALossDoesWithoutARemovedNewcomerThatItHasFoundEmpty`.
These rules rest on the map, and the checker does not drive them. No test shows the need to copy a node again after a claim; that comes from the argument.

**Cost.** During a change, a loss waits more often for a node that is down, even one that never voted. The `503` names it, and the operator starts it, on an empty disk if need be. A node may be copied twice.
