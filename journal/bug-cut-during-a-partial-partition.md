# A cut during a partial partition costs an answer

**Found by** the simulator. **It is open.**

**How it shows.** Two nodes of five could not be heard by two others, for over five seconds. Then one of those lost the other. A call at the fifth node, which had been in a majority all along, was refused after 1.85 s.
One of some 2,000 new seeds had that, and 6 of 200 that were all given these faults, with 25 ms between the nodes.

**Cause.** The call asks a replica every half second. The first two had lost their majority and did not know it yet. Their rounds outranked that of the third, which then needed a second ballot.

**What was tried.** To ask the node's own replica second. The same six seeds failed. [The tries for failing links](bug-failing-links-on-slow-disks.md) are about the same rules.

**Test.** `TestKnownIssueACutDuringAPartialPartitionCostsAnAnswer`. **Cost.** None, since the try was not kept.
