# A removal took a late report for absence, and a missing replica for a full copy

**Found by** a tester of removals, who saw the first once and suspected the second.

**How it showed.** A member's link was up, with a queue of 1.6 s. The removal gave up on it after five seconds, when it had 162 of 500 decisions.
And a removal ended at once beside an emptied member that had learned the map, and had yet to store it and start its replica.

**Cause.** A report that missed the 1.5 s of an RPC counted as none. And a member looked only at the replicas that it ran, so with none it lacked nothing.

**Fix.** A member whose link is up counts as able to copy until it says otherwise, and a leaving node as up. A member goes by the seats that the map gives it, and lacks everything where it runs no replica.

**Tests.** `TestARemovalWaitsForAMemberWhoseAnswersAreLate`, `TestARemovalWaitsForAMemberWhoseReplicaHasYetToStart`.

**Cost.** A removal waits for as long as every answer of a member is late and its link stays up, even if it has the decisions. The command names it.

**What remains.** A link that is too slow to stay up is a link that is down, and after five seconds the removal [goes on](a-removal-took-the-last-copy.md).

**Since then.** A removal [no longer waits for the other members](../moving-a-seat.md#what-replaced-it), since the new holder has every decision.
