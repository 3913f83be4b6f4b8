# A new client waited for ever for a node that had been replaced

**Found by** the simulator.

**How it showed.** In the simulator's seed 1362 a client listed six addresses. Three were the whole cluster, two refused, and one was a replaced node that had lost power.
The client answered no call.

**Cause.** While an endpoint is silent, [a cluster needs most of the list](bug-silence-chose-the-stranger.md). This one had exactly half, and its map no longer named the silent node.

**Fix.** In all four clients, exactly half will do if they have all answered, include every node of the cluster's map, and some other endpoint refuses.
The map answers for none of that half: a left-over cluster's could list addresses that the right one has now.

**Test.** `TestAWholeClusterThatIsHalfOfTheListServesANewClient`, and that seed.

**Cost.** If half of a list is the whole of a wrong cluster, and no right endpoint answers, any other entry that refuses is now enough to lead an unpinned client there. Before, all had to.
A cluster with less than half of the list still waits for a silent endpoint, since that looks just like a stranger. Pin the cluster, or correct the list.
