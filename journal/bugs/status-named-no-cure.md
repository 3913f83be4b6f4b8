# The status named no cure for groups that stopped in a replacement

**Found by** a model-run test of the operator's tools.

**How it showed.** The groups needed a `vouch`, and the status said that the others were catching up.

**Cause.** It quoted the first replica of each group. That was a retired one, which hears from no other.

**Fix.** The status ranks the replicas by what they can know, and never quotes a retired one.

**Test.** `TestAStoppedGroupsCureComesFromAReplicaThatHearsTheOthers`.

**Cost.** None.
