# A slow endpoint left the choice to a stranger

**Found by:** not recorded.

**How it showed.** A new client had two endpoints: a right node that was frozen, and a stale address. After 2 to 3 s it won a slot at the stranger,
in every language and on the command line.

**Cause.** An endpoint that was silent for that long counted as one that had refused. So a timer chose the cluster.

**Fix.** Silence never counts, nor does a failure that took a second, which is some other timer's work. While an endpoint is silent, a client chooses only a
cluster that most of its endpoints have named. At first the cluster's map could answer for silent ones, but [that was unsafe](left-over-map-chose-the-cluster.md).
[What remains](two-clusters-one-client.md) needs a pin.

**Test.** `TestSilenceDoesNotLeaveTheChoiceToAStranger`, `TestANodeThatIsLeftOverDoesNotAnswerForSilentEndpoints`,
`TestAnEndpointThatIsReadyButSlowToNameItsClusterDoesNotChooseIt`.

**Cost.** A new, unpinned client is unavailable while an endpoint is silent and only half or fewer answer. Its error says what to do.
