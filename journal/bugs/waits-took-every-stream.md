# Behind HAProxy, fifty waits held up every proposal

**Found by** a tester of the clients.

**How it showed.** On a sound cluster, a package's client held 110 waits through the shipped HAProxy. Of its 200 proposals, 192 took over 2 s.

**Cause.** HAProxy allows a connection 100 streams by default. A package has one connection to an endpoint, and holds each wait twice.

**Fix.** The file allows 1,024, as that for nginx does. Some 500 waits still reach that, which is a known issue. A full fix would give waits a connection of their own.

**Test.** `TestTheShippedProxiesLeaveStreamsForProposalsBesideHundredsOfWaits`, `TestKnownIssueWaitsCanTakeEveryStreamThatABalancerAllows`.

**Cost.** One connection can keep ten times as many requests open at the nodes.

**Since then.** The packages [keep streams free for other calls](../balancers.md#waits-that-fill-a-connection).
