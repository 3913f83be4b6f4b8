# A removal waits for an heir that is dead too

**Found by** a tester of removals. **It was left open,** and ended later: see the last paragraph.

**How it showed.** Two nodes of six or seven were dead, and one was removed. Some of its seats went to the other, and the change did not end. Decisions went on, and the command named that node.

**Cause.** Seats are placed by the map alone, which does not know who is down.

**Why it is not mended.** With six nodes, the other dead one is the only node without a seat in those groups. With more, the first version could pass it over, but the next evens out the load by the map alone, and
may give it seats again. The map would have to record who is down, which is a new format. This was not tried. To `remove` or `replace` the second node ends both changes.

**Tests.** `TestKnownIssueARemovalWaitsForAnHeirThatIsDeadToo`, and for the cure `TestARemovalWhoseHeirIsDeadTooNamesItAndEndsOnceThatIsRemovedOrReplaced`.

**Cost.** None, since nothing has changed.

**Since then.** [Moves through learners](../moving-a-seat.md) give a dead node only the seats that no live one can take: `TestARemovalGivesNoSeatToANodeThatIsDeadToo`. For those the change still waits, and names the cure.
