# No pod was ready, though sound groups decided

**Found by** a model-run test of the operator's tools.

**How it showed.** Seven nodes lost power, and six returned. Each had a replica that waited for the seventh, so the chart's Service had no endpoint.

**Cause.** `/votingz` excused a stopped group only if the node's own replica voted there.

**Fix.** It also excuses a replica that has heard from every seat in reach, and found no majority. One that has just started and heard nothing is not excused, or an update would move on too early.

**Test.** `TestANodeVotesBesideAGroupThatWaitsAfterALossOfPower`, `TestAGroupIsNotTakenForStoppedBeforeEverySeatInReachIsHeard`.

**Cost.** None.
