# The first endpoint that was back chose the cluster

**Found by:** not recorded.

**How it showed.** A client made its first call while both its endpoints were down. When both came back, it won a slot
at the stranger, in every language. So did the packages beside a right node of 0.1.0.

**Cause.** A failure from the outage still counted as "out of reach". And the packages' probes used paths on which
0.1.0 names no cluster.

**Fix.** When an endpoint that had failed answers, the others that had failed are asked again, by operators' commands
too. The packages ask a node that names no cluster for a listing, where 0.1.0 does.

**Test.** `TestAClientThatBeganInAnOutageAsksAllItsEndpointsAgain`,
`TestTheFirstEndpointThatIsBackDoesNotChooseTheCluster`, `TestAStrangerIsNoticedAmongNodesOfTheFirstRelease`.

**Cost.** An unpinned client that began in an outage waits after it as a new client would: 250 ms, or 2 to 3 s if half
or more of its endpoints stay silent.
