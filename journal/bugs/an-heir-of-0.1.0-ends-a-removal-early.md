# An heir of 0.1.0 ends a removal early

**Found by** a tester of removals. **Part of it was left open,** and ended later: see the last paragraph.

**How it showed.** A node was replaced by one that ran 0.1.0, while a member was away. The removal ended after half a second, without [the wait for that member](a-removal-took-the-last-copy.md).
No answer is wrong for that, but the leaving node's last decisions have one copy fewer until the member has caught up.

**Cause.** It is the heirs that propose the map which ends a change. One of 0.1.0 does so as soon as all of them vote.

**Fix.** The removal of a node that is up is refused if a member that would take one of its seats answers as 0.1.0 does.

**What remains.** A new node starts after the command, so nobody can ask for its release. Nor can anybody ask an heir that is down, and a node of 0.1.0 that takes the command asks nothing.
The others cannot refuse the heir's proposal without refusing a vote, for a map that is right but early.

**Tests.** `TestANodeThatIsUpIsNotRemovedWhileAnHeirRunsTheFirstRelease`, and with the real release `TestKnownIssueANewNodeOfTheFirstReleaseEndsARemovalWithoutTheWait`.

**Cost.** Such a removal has to wait for the heirs' upgrade. A dead node is removed as before.

**Since then.** Nodes [no longer talk to those of 0.1.0](../breaking-the-formats-once.md), which ends the part that was open.
