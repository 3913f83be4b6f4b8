# A new client waited for ever for a node that had been replaced

**Found by** the simulator.

**How it showed.** In the simulator's seed 1362 a client listed six addresses. Three were the whole cluster, two refused, and one was a replaced node that had lost power.
The client answered no call.

**Cause.** While an endpoint is silent, [a cluster needs most of the list](silence-chose-the-stranger.md). This one had exactly half.

**Not fixed.** For a while, half of the list would do if it was a whole cluster and some other endpoint refused. That let a slow link lead a client to a wrong cluster, and was undone.
[No safe rule serves every such list](left-over-map-chose-the-cluster.md), and those that would serve this one were not tried. So it is a known issue. The call ends as unavailable, and says to pin the cluster or correct the list.
Where the simulator's client lists more machines than hold a group, it now makes its first call before the first fault.

**Test.** `TestAPinnedClientIsServedThoughHalfOfItsListIsGone`, `TestKnownIssueANewUnpinnedClientIsNotServedWhileHalfOfItsListIsSilentOrGone`.

**Cost.** None, since the try was not kept. The wait is itself a cost of [not believing silence](silence-chose-the-stranger.md).

**Since then.** A client [takes its cluster from its credential or a setting](../a-client-knows-its-cluster.md), which ends what was open here.
