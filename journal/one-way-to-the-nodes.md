# One way to the nodes for every call of the Go client

**The problem.** Chains, claims, `once`, elections and listings had a transport of their own beside that of proposals. It kept to one endpoint, had no window, and let net/http dial for every request that found no free connection.
After a freeze of 4 s a client held 20,000 sockets and never recovered. Appends failed once the endpoints were down, a frozen node held a wait to its end, and a page on a slow link was hedged against itself until every copy timed out.

**Options.**

| | for | against |
|---|---|---|
| Bound the old path, and give it the map | the smallest change | A second failure detector, window and backoff, each of which took many bugs to get right. |
| New kinds of frame on the stream | the cheapest call | Nodes of 0.4.0 and the proxy would need the old path anyway. A page of 8 MB would stand before proposals, and the server would have one more door to guard. |
| **HTTP requests as the calls of a lane** | One machinery, and no change at the nodes. | More connections, and a request costs more than a frame. |

Only the last was built. `stream.Poster`, which already stood in for a stream behind some proxies, now carries requests too, and `Request.classify` turns each answer into a slot's outcome. So routing, windows, hedges, budgets and backoffs apply unchanged.

**What requests needed besides.**

- *Lanes.* Under a rate limit a node stops reading a connection, so pages, ends, beats and renewals each have their own. A lane connects at its first use, or just before: an action may leave no free descriptor.
- *A pool that dials only when it is full.* With TLS a link has one connection. In plain text it speaks HTTP/1.1, with at most 64 calls in flight besides its waits.
- *Later hedges:* after 300 ms at least, or 100 ms for beats and renewals. A copy of a claim repeats the work of many slots.
- *Spreading.* With every append sent to its chain's home, a client under a rate limit got 917 of 4,000 appends through, where the old path got 3,680. So requests that queue for a node which sheds go to the other replicas too, which gives 3,540.
- *Progress.* An answer that is still arriving is neither hedged nor timed out.
- *Twins.* An endpoint that may be a balancer gets three links, so a request can be hedged where the nodes' own addresses are out of reach.
- *A first request that does not wait.* A held request is never hedged, so news that is already there would otherwise wait for a frozen node.

A feed keeps a connection of its own, since it is no call. It goes to the nodes of the map once no endpoint answers.

**Measured** with five nodes, TLS and the client on three cores, in one run: at a third of the capacity (555 calls of `once` or 1,945 appends a second) three nodes froze for 4 s. No call that began after the thaw was late, and the process never had over 40 descriptors.

**Cost.** A client that uses every kind of call has up to seven connections to a node, where it had six to one endpoint and two to the others. A lane's first call takes one more round trip, in which the node names its cluster.
