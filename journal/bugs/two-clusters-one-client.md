# One stale endpoint gave two winners

**Found by** the review of 0.1.0.

**How it showed.** With one endpoint of three in another cluster, both rivals won about half of 200 slots, in every
package and from one run of the command line to the next.

**Cause.** Answers named no cluster, and the Go client kept to whichever answered first.

**Fix.** Every answer names its cluster, and every request the one that it means. A client asks all its endpoints before
its first call, and fails if they disagree: see [the rule](../../docs/clients.md#naming-the-cluster).
Operators' commands do the same, since an import decides slots too. A caller can pin the cluster.

**What is left.** A client knows only its list and what the endpoints say, and in three cases that is the same for a wrong cluster as for a right one.
Swap the two clusters' roles, and each is a list that must work.

- Every right endpoint refuses, and a stranger answers. That is also a right node beside addresses that are no longer in use. A client could refuse such a list,
  but then a node's replacement would stop programs whose list still has it. [Silence is treated otherwise](silence-chose-the-stranger.md), since no wait can end it.
- Most endpoints belong to the stranger, and the rest are slow. That is also a right list with a minority frozen. All clients with this list choose alike or fail, so no two of them both win.
- One balancer leads to both. However often a client asks, every question may reach the same cluster. The shipped files check the nodes against one cluster's authority.

Only a pin tells the cases apart. Without one, a client stops if it later hears of another cluster.
`TestKnownIssueAnUnpinnedClientThatReachesOnlyTheWrongClusterUsesIt` shows it.

**Test.** `sdk/conformance/stranger_test.go`, `client/binding_test.go`,
`TestNoCommandUsesEndpointsThatDisagreeUnlessTheClusterIsPinned`, and `naming_test.go` of the server and the proxy.

**Cost.** A new client connects to every endpoint. Unless it is pinned, its first call waits for the slowest: at most
250 ms after most have answered, and 2 to 3 s if half or more are silent. A stale endpoint stops a client that it used
to mislead.

**Since then.** A client [takes its cluster from its credential or a setting](../a-client-knows-its-cluster.md), which ends what was open here.
