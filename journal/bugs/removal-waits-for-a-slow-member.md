# A removal waits for a member that cannot keep up

**Found by** two testers of the fixes. **It was left open,** and ended later: see the last paragraph.

**How it shows.** At 3,000 decisions a second, with flushes of 3 s at one member of five, two replacements of five had not ended after 90 s. They did once the load stopped.
So it goes if that member's link is too slow for the load. Decisions go on.

**Cause.** A removal [waits until each member in reach has copied the heir](a-removal-believed-an-old-page.md), and this one never comes to the end.

**Not fixed.** To count a slow member as down would end the removal while it lacks decisions, which is how [a removal took the last copy](a-removal-took-the-last-copy.md).
To wait only for what the leaving node had was not tried.

**Test.** `TestKnownIssueARemovalWaitsForAMemberThatCannotKeepUp`. **Cost.** The wait is itself a cost of that fix.

**Since then.** A removal [no longer waits for the other members](../moving-a-seat.md#what-replaced-it), since the new holder has every decision.
