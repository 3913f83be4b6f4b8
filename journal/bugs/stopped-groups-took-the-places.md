# Silent and drained groups took the places of sound ones

**Found by** model-run tests of overloads and of the core.

**How it showed.** With three of ten nodes frozen, 1,360 of 18,373 proposals for groups with all their replicas got `429`. With one node of four drained and one dead, 3,923 of 12,023 did. Both counts are now 0.

**Cause.** A call for a stopped group keeps its place until its deadline, unless the failure [is known](hung-groups-took-every-place.md). Silence takes up to 3 s to become that.
Meanwhile the silent nodes passed for busy ones, which closed three places in four, and their full links held up other large calls. A replica that a drain had only paused counted as a voter for ever.

**Fix.** Calls for groups that seem stopped share 512 places, and the rest of them wait in a line of their own. Nothing is refused on suspicion, so a group that wakes in time loses no call.
A silent node no longer counts as busy. That alone would mend the first case, but only until 2,200 doomed calls a second fill all 4,096 places.

A replica leaves drained nodes out of its majority. It counts them again at once after an `undrain` or a restart, or the next step of a rolling reboot would get calls refused for a second.

A model-run test of that fix had a node reach its group's majority only through another replica, and 903 of 2,250 proposals there got `503`. So the share now grows by the calls that were lately answered after all:
`TestANodeThatReachesAMajorityOnlyThroughAnotherServesAllItsCalls`.

**The same elsewhere.** Large calls on full links keep their places long too, and got small ones refused. 128 small calls may now be at work whatever the large ones hold.

**Mended later.** A node [heard that another's store was closed only if the two shared a group](closed-stores-were-known-only-to-neighbours.md).

**Test.** `TestGroupsThatFallSilentCostSoundOnesNoAnswer`, `TestADrainedNodeCountsTowardsNoMajorityUntilItsDrainEnds`, `TestLargeCallsThatHaveEveryPlaceLeaveRoomForSmallOnes`.

**Cost.** With 256 places taken, a node looks at each of its links every 20 ms.
