# The feed lacked a holder that a seal had voided

**Found by:** the design of [claims](../claims.md#holders-that-a-seal-voids), which listed it as a known issue.

**How it showed.** A claim won a name as its prefix was sealed. The seal's count and listings had the holder, and a watcher got only the intent.

**Cause.** The holder's slot is void, and the feed has only stored slots.

**Fix.** A watcher is given no cursor beyond an intent, and no later complete time, until the name's holder has come or the intent has been followed. After a second the node reads its fate. If that has won, it stores the holder, or adds it to the feed if the name is sealed.
An attempt that stays open for 10 s is made to yield. A backup is left as it was, since the holder follows again from the intent and the fate.

**The first version spoiled imports,** as a model-run test of it found. An export has a claim's intents and its fate in different groups, and a watcher made the attempt yield before the import had brought the fate. So 53 of 86 holders of 0.4.0's claims were lost.
A watcher now acts only on intents with [its own cluster's key](restore-had-a-part-of-a-claim.md). For any other it does what a listing does, which is nothing unless the name is sealed.

| other option | against it |
|---|---|
| Close to new intents, settle, and then seal | A new stage of marker, on which promise 1 rests, and a listing of the whole span before each seal. |
| Let holders pass a seal | A hole in the rule that nothing is decided there, which older nodes do not know. |
| List the span again when a watcher learns of a seal | The cursor would have to name the seals, and each watcher would read a day's slots again. |
| Make an open attempt yield at once | A watcher would stop the claims that need several calls on slow disks. |

**Tests.** `TestTheFeedHasAHolderThatASealOvertook`, `TestACursorDoesNotPassAnIntentThatMayYetWin`, `TestAWatcherDecidesNothingForAClaimThatIsBeingImported`, the scenario `feed` with three planted bugs, and the simulator.

**Cost.** Nothing without claims. With them, the cursor and the complete time lag by up to a second for a loser's intent, and by 10 s for a dead claimant's. They stand still while the group of an awaited fate is stopped, though decisions go on.
A watch that begins *from now* between an intent and its seal still lacks that holder, since it has not seen the claim begin. So does one that has passed an inherited intent, whose retry a seal then overtakes.
