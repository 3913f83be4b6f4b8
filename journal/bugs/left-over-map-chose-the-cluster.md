# A left-over cluster's map chose it for a client

**Found by** a reviewer of the rule, and a tester of the clients.

**How it showed.** An old cluster was left running, and one of its addresses went to the new one. A client listed an old node, that address and another new node.
While the two new ones were silent, it won a slot at the old cluster. A client that heard those two and not the old node chose the new cluster.

**Cause.** A silent endpoint counted for the cluster whose map listed it. And half of a list would do, if it was a whole cluster and some other endpoint refused.

**Fix.** Both rules are gone, in all four clients and the operators' commands. A cluster is chosen once most endpoints have named it, or all others have refused.
Neither can hold for two clusters, whichever endpoints are silent. Commands that only show what is wrong still take the map's word.

**Why some client must wait.** Take a list of a, b and c. One client hears only a, whose cluster is well and lists all three. Another hears only b and c, whose cluster is well too.
Each sees just what a sound cluster with frozen nodes shows, so promise 4 would serve both. If the clusters differ, that breaks promise 1, so one of them must wait.
The cluster cannot help by vouching for its present or former nodes: cut off from an address, it cannot tell its own frozen node there from another's.

That does not show that this rule is the best. It shows that two clients which hear no endpoint in common cannot both be served, and with an even list this rule serves neither half.
To let the half with the least address choose would be as safe, and serve one half in two. A client could also count its majority among the endpoints that have not refused, which rests on refusals
more than this rule does, or remember its cluster on disk. None of these was tried, and each would leave some new client waiting.

**Test.** `TestALeftOverClusterIsNotChosenWhileTheRightEndpointsAreSilent`, `TestANodeDoesNotAnswerForSilentEndpoints`, `TestNoSilenceChangesWhichClusterIsChosen`.

**Cost.** A new client or command without a pin is unavailable while an endpoint is silent and only half or fewer answer: with one of two frozen, or two of three.
Before, it was served after 2 to 3 s. With a pin it is served at once, and a list of all nodes of a cluster of three or five needs none.
`TestKnownIssueANewUnpinnedClientIsNotServedWhileHalfOfItsListIsSilentOrGone` shows it.

**Since then.** A client [takes its cluster from its credential or a setting](../a-client-knows-its-cluster.md), which ends what was open here.
