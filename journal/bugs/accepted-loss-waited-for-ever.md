# `accept-loss` waited for ever for a node that had no seat

**Found by:** not recorded.

**How it showed.** A node that had been added long before lost its disk, with a majority of its group. It started with the cluster file that it had been
installed with, and `accept-loss` never took effect. Nor did it after a new node had claimed a seat and been removed.

**Cause.** In that file the node's seats are still being handed over. So it waited to copy the old holders, who run no such replica any more. And a
removed node that no map at hand names has no link that could be down, so it counted as in reach.

**Fix.** A replica starts afresh when a newer map shows that its hand-over has ended. A node that has left the map is out of reach; the command still has to name it.

**Tests.** `TestALossCanBeAcceptedWhenAFormerNewcomerStartsEmptyWithItsFirstClusterFile`, `TestALossCanBeAcceptedWithoutANewcomerThatWasRemovedAfterItsClaim`.

**Cost.** None.
