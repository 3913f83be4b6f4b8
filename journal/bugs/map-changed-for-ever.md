# The map got eight versions a second, and no seat moved

**Found by** a model-run test of changes of members.

**How it showed.** With one node of a group of three down, and two home rules.

**Cause.** A learner that could not copy was dropped if the next plan enrolled it anywhere, even for the same seat. And a home zone was given a seat without
regard to whether that could be copied.

**Fix.** `Map.Unblock` drops a learner only for a seat of the same group that can be copied. A home zone prefers such a seat.

**Tests.** `TestEveryPlanEndsAndEveryMapComesToRest`.

**Cost.** None on the path of a call.
