# HAProxy refused every slot when one group had stopped

**Found by** a tester of the clients.

**How it showed.** With three of six nodes down, 25 of 40 proposals won at a node, and none through the shipped HAProxy.

**Cause.** It used only nodes that are ready. A node is not ready if any one of its groups has stopped, which held for all three.

**Fix.** If no node is ready, those that answer `/livez` take the requests. The Helm chart's Service has no such fallback.
A Service can only take all its pods or the ready ones, and with all it would always send clients to nodes that are cut off or down.
So the chart's probe is `/votingz`, which excuses a voting replica for its group's missing majority while another of the node's groups has one. Readiness also
drives the disruption budget, and that still holds, since the pods that a stopped group lacks are down or do not vote. The exception is a partition that leaves every node
some group with a majority. All pods then stay ready, and one can be evicted.

**Tests.** `TestHAProxyServesTheSoundGroupsThoughNoNodeIsReady` and `TestTheChartsServiceLeadsToTheSoundGroupsThoughOneHasStopped`.

**Cost.** Each node is named twice in a backend, and checked once more.
