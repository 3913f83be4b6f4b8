# HAProxy refused every slot when one group had stopped

**Found by** a tester of the clients.

**How it showed.** With three of six nodes down, 25 of 40 proposals won at a node, and none through the shipped HAProxy.

**Cause.** It used only nodes that are ready. A node is not ready if any one of its groups has stopped, which held for all three.

**Fix.** If no node is ready, those that answer `/livez` take the requests. The Helm chart's Service has no such fallback, which is a known issue (`TestKnownIssueTheChartsServiceLeadsNowhereOnceAGroupHasStopped`).
A Service can only take all its pods or the ready ones, and with all it would always send clients to nodes that are cut off or down.

**Test.** `TestHAProxyServesTheSoundGroupsThoughNoNodeIsReady`.

**Cost.** Each node is named twice in a backend, and checked once more.
