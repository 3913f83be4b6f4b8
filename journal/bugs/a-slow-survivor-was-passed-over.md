# A slow survivor was passed over, and its set stayed overloaded

**Found by** runs on fifty machines in which a zone died and returned, with a trace of each late call.

**How it showed.** One set of five had a p99 of 2 to 4 s for several seconds, and some proposals timed out. At the zone's return, its calls went through all the other nodes.

**Cause and fix.** [The account of those runs](../a-zone-dies-on-fifty-machines.md) has both, with the figures.

**Tests.** `TestASlowNodeThatEveryMajorityNeedsKeepsItsProposals`, `TestAFetchThatEarnsATurnWaitsForQueuesOnlyForAMoment`, `TestCallsForASetThatIsShortOfTimeGoThroughNoOtherNode`,
`TestWhileEveryReplicaVotesANodeStaysStarvedButDoesNotBecomeSo` and `TestOnlyItsNeighboursTellClientsThatANodeIsStarved`. `TestIdleCoresTellASoundNodeFromOneThatIsAsLate` now begins beside a dead node, and not one that is aside.

**Cost.** If a client cannot reach two sound replicas and a third fails silently, its proposals wait for up to 1.5 s before they move on: `TestANodeThatSeemsToBeNeededIsStillLeftInTime`. The reads behind them on that link are not hedged meanwhile.
