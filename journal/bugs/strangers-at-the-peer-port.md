# Strangers at the peer port kept nodes out, and took the store's files

**Found by** the review of 0.1.0.

**How it showed.** With 3,000 silent connections to each peer port no broken link was made again, until all five said `503`. With 1,024
open files allowed, the nodes exited.

**Cause.** A node let in 1,024 strangers whatever its limit on files, for 5 s each, and then stopped accepting. A dial is given up after 1 s.

**Fix.** It always accepts, and a newcomer displaces a stranger: the one whose age, times the number from its host that have come
equally far, is greatest (`peer/unverified.go`). By age alone, a fast flood would push out a node in mid-handshake.
Strangers get an eighth of the descriptors at most.

A sibling took a node past 1 GiB: a node's own certificate, which it shows to anybody, followed by a huge one and no signature.
The watch on memory cannot close these connections, so only 64 may be between certificate and signature. On a busy
machine that attack still reached 1,387 MiB, since parses that were preempted counted nowhere. So only 16 are parsed at once.

**Test.** `TestANodeConnectsThroughACrowdOfStrangersThatIsKeptFull`, `TestAFloodDisplacesItsOwnConnections`,
`TestOnlyAFewStrangersAreParsedAtOnce`,
`TestStrangersAtBothPortsLeaveANodeWithFewFilesVoting`, and the attack "at the peer port" in `TestNoClientTakesANodePastOneGiB`.

**Cost.** A stranger that dials again at once now keeps the node accepting, which takes processor time.
