# The end of a run needed groups that held none of its slots

**Found by** a model-run test of the day's fixes.

**How it showed.** A third of the groups had stopped. Of 21 runs whose claim and result lay in sound groups, 16 could not record their result.

**Cause.** An end looked ahead for a gap, which only an import or a restore can leave, unless its node remembered the claim's announcement.

**Fix.** The key of each proposal of `once` names the cluster. A node that was not told of the claim repeats its proposal, which wins only if it was made here.

**Tests.** `TestNoNodeLooksAheadForTheEndOfARunThatBeganInItsCluster`.

**Cost.** 17 bytes in each record. At such a node an end takes one more round trip, and 14 fewer requests. A run that began under 0.4.0 still looks ahead.
