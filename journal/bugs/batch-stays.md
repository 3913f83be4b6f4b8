# A batch stayed with a node that refused its calls

**Found by** the review of 0.1.0.

**How it showed.** A near node was cut off. Single calls moved on, and a batch failed at its timeout.

**Cause.** The batch itself is a `200`, so the node was never a suspect. Being near, it also beat any hedge.

**Fix.** A refused call in a batch makes the node a suspect, and an answer that refuses every call does not end attempts
that are still open.

**Test.** `TestABatchLeavesANearNodeThatRefusesItsCalls`.

**Cost.** None.
