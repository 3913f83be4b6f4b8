# A majority of old holders answered nothing

**Found by** a tester of the core.

**How it showed.** Two seats of three were being handed to nodes that had not started, and the third node stopped. Both old holders were up, voting and ready, and every call got `503`.

**Cause.** A call asked only the nodes to which the map gives the seats. Nobody asked an old holder to run a round.

**Fix.** After those, a call asks the old holders, and the removed newcomers that may have claimed a seat (`Map.Formers`).
A tester of that fix found three siblings. The Go client and the proxy now try those nodes after their endpoints. Exports and listings ask a removed newcomer too.
And `settle` has it store the conflict first, or it could go on giving a withdrawn decision.

**Tests.** `TestOldHoldersThatAreTheOnlyMajorityAnswer`, in groups of three and five; `TestOldHoldersServeAClientThatListsNoneOfThem`; `TestARemovedNewcomerThatVotesIsListedFromAndToldOfAConflict`.

**Cost.** While a seat changes hands, a call that is refused everywhere asks a few more nodes first. `settle` waits for a hand-over to end if a node that is being removed has no replica of the group, or is down.
