# A removal still ended early, in three ways

**Found by** a tester of [the last fix](a-removal-believed-an-old-page.md).

**How it showed.** A removal ended while a member was catching up. The other disks were then lost, and after `accept-loss` rivals won thousands of slots that the removed node still held.

**Causes and fixes.**

1. The heir alone could not reach the leaving node, and took it for down. Now any member's link to it counts.
2. The removed node was new, and had voted. Its seat went back to a node that stays, so nobody was waited for. Now every leaving node that may have voted in a group counts.
3. The heir stood still for 6 s while a member restarted, and counted that as the member's absence. Now one look adds at most 2 s.

**Tests.** `TestARemovalWaitsForAMemberThoughTheHeirAloneDoesNotReachTheLeavingNode`, `TestTheRemovalOfANewNodeWaitsForTheMembers`, `TestAnHeirsOwnFreezeIsNotTakenForTheMembersAbsence`.

**Cost.** With a member down, the removal of a new node takes 5 s longer, even if that never came. With a member that is frozen, a removal may take a few seconds more.
