# One stale endpoint gave two winners

**How it showed.** With one endpoint of three in another cluster, both rivals won about half of 200 slots, in every
package and from one run of the command line to the next.

**Cause.** Answers named no cluster, and the Go client kept to whichever answered first.

**Fix.** Every answer names its cluster, and every request the one that it means. A client asks all its endpoints before
its first call, and fails if they disagree: see [the rule](../docs/clients.md#whole-answers-from-one-cluster).
Operators' commands do the same, since an import decides slots too. A caller can pin the cluster.

**What is left.** A client that reaches one endpoint of three cannot tell a stranger from the last node of a right list.
It could refuse until most endpoints answer. But three endpoints of five nodes would then stop new clients when two
nodes fail, which promise 4 forbids, and a list with only wrong endpoints would still pass. So it goes ahead, and stops
if it later hears of another cluster. Only a pin tells the two cases apart.
`TestKnownIssueAnUnpinnedClientThatReachesOnlyTheWrongClusterUsesIt` shows it.

**Test.** `sdk/conformance/stranger_test.go`, `client/binding_test.go`,
`TestNoCommandUsesEndpointsThatDisagreeUnlessTheClusterIsPinned`, and `naming_test.go` of the server and the proxy.

**Cost.** A new client connects to every endpoint. Unless it is pinned, its first call waits for the slowest: at most
250 ms after most have answered, and 2 to 3 s if half or more are silent. A stale endpoint stops a client that it used
to mislead.
