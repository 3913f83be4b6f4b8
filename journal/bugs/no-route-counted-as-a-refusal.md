# "No route to host" left the choice to a stranger

**Found by** a tester of the fixes.

**How it showed.** An unpinned list had two right endpoints and a stale one. The right ones were cut off on the client's own subnet, and new clients won
20 of 60 slots a second time, at the stranger.

**Cause.** Every failure within a second counted as the endpoint's refusal. When ARP gets no reply, the kernel fails all pending connections, also those that have just begun.
A missing route, a resolver and a shortage of descriptors fail at once too.

**Fix.** Of the failures to connect, only "connection refused" counts, in all four clients and on the command line. The others are silence. So is a name that does not resolve:
a resolver may be wrong or behind, while the node is up for other clients.

**Test.** `TestAnEndpointThatWasNotReachedHasNotRefused`, `TestADialersOwnErrorIsNoRefusalByTheEndpoint`.

**Cost.** A pod or container that is down loses its name, and now costs what a frozen node does, as does a misspelt name. A new, unpinned client waits 250 ms if most of its list answers,
and is unavailable otherwise, as with one of two. A pinned client, and one that has been answered, lose nothing.
A firewall that rejects still looks like the endpoint, and [needs a pin](two-clusters-one-client.md).
