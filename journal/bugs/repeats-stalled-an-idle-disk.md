# Repeats made an idle disk pass for a stalled one

**Found by** a model-run test of the core.

**How it showed.** After 64 MiB of repeated proposals for decided slots, an idle cluster refused the next new one with `503`, in six rounds of six.

**Cause.** Every proposal counted towards the backlog of writes, also one that wrote nothing. Only a flush clears that count, and none began until it had passed its limit.

**Fix.** A proposal that is answered at once is not counted. A message between replicas may write nothing either, so a flush now begins at half of the limit.

**Test.** `TestRepeatsOfDecidedProposalsDoNotStallAnIdleDisk`. **Cost.** None.
