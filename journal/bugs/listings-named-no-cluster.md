# The Go client could not list a recovered cluster

**Found by** a new test of a recovery's bridges.

**How it showed.** Without TLS, `List` got `503` until `verdict open`, though the client had the new id.

**Cause.** The requests for listings and feeds had no `Verdict-Cluster`. The client only checked that of the answer.

**Fix.** They have the header.

**Tests.** `TestTheNodesDoNotCopyOneHighSlotThousandsOfTimes`, `TestAProxyAnswersOnlyCallersThatNameARecoveredClusterUntilItIsOpened`.

**Cost.** None.
