# What a node remembered of chains kept whole requests and chunks in memory

**Found by** a model-run test of the guards.

**How it showed.** After the heads of some 54,000 chains had been read between large proposals, a node was out of memory and closed every connection, for good. A reader of empty chains with long URLs did the same in 20 s.

**Cause.** A hint counted the bytes of its name and entries. But the name was a substring of the request's target, and the entries were substrings of a chunk of the store.

**Fix.** `Keeper.remember` keeps copies, and makes them only when the head has changed. The table of routes also copies every name out of its request. After 66,000 chains the node held 321 MiB, and its neighbour 289.

**Test.** `TestAHintKeepsNoPartOfARequestOrOfTheStore`. **Cost.** One copy of each new batch.
