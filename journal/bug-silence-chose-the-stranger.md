# A slow endpoint left the choice to a stranger

**Found by:** not recorded.

**How it showed.** A new client had two endpoints: a right node that was frozen, and a stale address. After 2 to 3 s it won a slot at the stranger,
in every language and on the command line.

**Cause.** An endpoint that was silent for that long counted as one that had refused. So a timer chose the cluster.

**Fix.** Silence never counts, nor does a failure that took a second, which is some other timer's work. While an endpoint is silent, a client chooses only a
cluster to which most of its endpoints belong. A bare majority would stop a client that lists three nodes of five when two of them freeze. So an endpoint also
belongs to a cluster whose map lists its address. The map must be current, since a node left over from an earlier cluster lists the same addresses.
A node of 0.1.0 gives its map even without a majority, so the Go client takes that one only if the node is ready too.
Operators' commands take any map, as they must work without a majority.

| endpoints | a new client goes on if |
|---|---|
| 1 | it answers |
| 2 | both answer; or one does, and the other refuses or is in the map |
| 3, 5, or more | one answers, and most answer or are in the map; or each of the rest refuses or is in the map |

The size of the cluster does not matter, except that the group that decides the map must have its majority. [What remains](bug-two-clusters-one-client.md)
needs a pin. A running stranger whose own map lists the right endpoints counts as one that has most of the list.

**Test.** `TestSilenceDoesNotLeaveTheChoiceToAStranger`, `TestANodeThatIsLeftOverDoesNotAnswerForSilentEndpoints`,
`TestALeftOverNodeOfTheFirstReleaseDoesNotAnswerForSilentEndpoints`,
`TestAnEndpointThatIsReadyButSlowToNameItsClusterDoesNotChooseIt`. `TestANewClientIsServedThoughEndpointsAreDownOrFrozen` holds as before.

**Cost.** A new, unpinned client is unavailable while half or more of its endpoints are silent, if the map has them under other names, or if it reaches only a
minority of the cluster. There it used to be told the decisions that the minority knew. Its error says what to do.
