# A silent name server kept the links between nodes down

**Found by** the review of 0.1.0.

**How it showed.** With host names in the cluster file, the first name server fell silent, and the network was cut for 3 s. The cluster stayed
down until that server was back, though the second one answered.

**Cause.** The look-up had to fit into the second that a dial may take, and a resolver takes 5 s to pass over a server.

**Fix.** `peer/names.go`. A look-up runs apart from the dial, for up to a minute. A dial waits 100 ms for it, and then uses the last answer. A
longer limit alone would have added 5 s to every reconnection, which is all that promise 4 allows. Links also return while every name server is down.

**Tests.** `TestASlowNameServerKeepsNoLinkDown`, `TestAHostsNewAddressIsFound` and `TestAHostIsReachedAtAnyOfItsAddresses`.

**Cost.** A node that has moved while name servers are slow is dialled at its old address until one answers. A node that has just started knows no
address, so its own dials wait for the resolver; those of the others to it do not.
