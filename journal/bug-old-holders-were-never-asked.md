# A majority of old holders answered nothing

**Found by** a tester of the core.

**How it showed.** Two seats of three were being handed to nodes that had not started, and the third node stopped. Both old holders were up, voting and ready, and every call got `503`.

**Cause.** A call asked only the nodes to which the map gives the seats. Nobody asked an old holder to run a round.

**Fix.** After those, a call asks the old holders, and the removed newcomers that may have claimed a seat (`Map.Formers`).

**Tests.** `TestOldHoldersThatAreTheOnlyMajorityAnswer`, in groups of three and five.

**Cost.** While a seat changes hands, a call that is refused everywhere asks a few more nodes first.
