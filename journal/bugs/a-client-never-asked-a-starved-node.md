# A client never asked a starved node, though only that could answer

**Found by** a model-run reading of [the rule for starved nodes](../a-slow-node-only-votes.md), before any release had it.

**How it showed.** In the client's simulation two nodes were dead, and two that were cut from each other both named the third as starved. Only that one reached a majority, and calls waited until their deadline, against promise 4.
Also, two starved nodes that had named each other got no calls once they were well. And a node whose store had closed went on naming one for as long as it stayed closed.

**Cause.** The client spared a starved node while any other replica answered pings, even one that refused every call. It sends a starved node nothing, so that node's own word about others was never renewed. The list of a node is kept by its host, which ends with the store.

**Fix.** A stranded call spares a starved node only beside a replica that has not been refusing for a second, so that a brief stall brings no crowd. The word of a node that a responding one calls starved does not count. A node without a store names none.

**Tests.** `TestAStarvedNodeIsAskedWhenThoseWhoSaidSoCannotHelp` had a wait of two minutes, and `TestTwoStarvedNodesDoNotKeepEachOtherFromCalls` saw no calls. The last case is in the host's `starved_test.go`. None was shown on real processes.
