# A read that was shed undid a seal's count

**Found by** the simulator's seed 1471, whose nodes had room for one call at a time.

**How it showed.** A seal of claimed names had not ended over a minute after the last fault. No answer was wrong.

**Cause.** The holders of a page take several rounds, each of many reads. If the node shed one, the page began again, and several nodes were counting at once.

**Fix.** A round that is shed is asked again in halves, so a page keeps its progress while the node serves anything.

**Test.** `TestTheHoldersOfAPageAreReadThoughTheNodeShedsLargeRounds`. The seed and its shrunken form pass, which is weak evidence, since any change shifts their histories.

**Cost.** A listing at an overloaded node may ask for a round of n reads in up to 2n smaller ones.
