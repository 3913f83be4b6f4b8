# An add waits for a dead node

**Found by** a tester of the operator's commands. **It was left open,** and ended later: see the last paragraph.

**How it shows.** Of three nodes c is dead. `node add d` does not end until c is back or replaced. Decisions go on.

**Cause.** Where d takes a live node's seat, it claims only once it has copied a majority without that seat's holder, and c is part of every such majority.
An earlier claim would end the old holder's vote, and leave the group with one voter.

**Not fixed.** The removal that waited for this add [is now refused, and names the cure](a-removal-and-an-add-waited-for-each-other.md). No change to the add itself was tried.

**Test.** `TestKnownIssueAnAddWaitsForADeadNodeThatItHasToCopy`. **Cost.** None, since nothing was changed.

**Since then.** The planner that came with [healing](../healing.md) gives a new node a dead node's seats: `TestAnAddEndsBesideABareMajority`.
