# A proxy let callers of the old cluster into a recovered one

**Found by** a model-run test of the fixes to recovery.

**How it showed.** A proxy was restarted with the new id before `verdict open`. Callers that named no cluster won 22 lost slots of 100 through it, while the nodes refused them.

**Cause.** The proxy's client names the cluster, so the nodes took each of its callers for one that had.

**Fix.** Before it passes on a request without `Verdict-Cluster`, the proxy asks a node for its map, by the Go client's `AwaitsOpening`. It stops asking once the cluster is open.
The map by which the client routes would not do: it may be missing, and is renewed only by calls that get through.

**Test.** `TestAProxyAnswersOnlyCallersThatNameARecoveredClusterUntilItIsOpened`.

**Cost.** A proxy's first such request takes one more round trip, and each later one an atomic load.
