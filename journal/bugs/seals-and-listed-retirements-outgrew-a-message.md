# Seals, and the retirements in listings, outgrew a message

**Found by** a model-run test of the store. [The first fix](markers-outgrew-a-message.md) covered only the retirements in pages.

**How it showed.** With 9,000 seals of the longest names, an empty node never voted, and a voter that had missed them never got them. With as many retirements, listings, feeds and backups said that the group had no majority.

**The cause.** Eight kinds of message carried a whole set of markers, and a link drops one of over 8 MiB.

**The fix.**

| message | now |
|---|---|
| a page, a recovery's page, a feed's answer, and the retirements for a full or former holder | Over 1 MiB, it names a set by its digest. The receiver fetches that in parts of 256 KiB, once for all its groups, and goes on after a failure or at another source (`node/markersets`). |
| a listing's excerpt | It ends where its markers reach 256 KiB, with an empty record as its last entry. A client's page counts markers towards its size. |
| a piece of a backup's table | It has the digest of the retirements, and only those that came while it was read. |

A message is used only once its set is whole, so the core sees the same markers as before. That matters for seals, which may be taken only with the page that ends a copy.
One thing is left out: a voter takes the seals of an earlier page as *closed*, and would list all those in each pull. It is given one, which is enough to have it copy to the end.

This replaces the first fix, whose parts could be stored at once only because they were retirements.

**The test.** `TestAnEmptyNodeCatchesUpThoughTheSealsOutgrowAMessage`, `TestAVoterLearnsOfMoreSealsThanAMessageHolds`, `TestListingsTablesAndFeedsAreWholeThoughTheRetirementsOutgrowAMessage`, `TestASetIsJoinedToJustWhatWasSplit`.

**The cost.** A node keeps a set for a minute after its last use. One that restarts in the middle of a fetch begins that again. All but the listing's part needs map format 6.
