# `settle` overlooked a member that held the slot by an older map

**Found by** a tester of the operator's tools.

**How it showed.** A slot was decided twice while a member was down. A `node add` then moved that member's seat, and `settle` succeeded without it. Back but cut off, the member gave the withdrawn decision to every call.

**Cause.** `settle` asked only the nodes that the present map names for the slot. The member had not heard of that map, and still ran its replica.
A sibling: a node that had started counted any sender towards the majority that it must hear, so two replaced nodes of a group of three vouched for each other.

**Fix.** A map does not tell who held a seat before. So once a seat of the slot's group has moved, `settle` needs every other member, and every removed node that is connected, to say that it has stored the present map and runs no replica of the group.
It also refuses if a holder has a later map than its own. A starting replica no longer counts a sender that it knows to have lost its seat.

**Tests.** `TestASlotIsNotSettledWhileAMemberHoldsItByAnOlderMap`, in groups of three and five: the member runs on cut off, and then returns, returns with a hung disk, or is removed. `TestTwoReplacedNodesThatMeetTellNoDecision`.

**Cost.** After a change of members, any member that is down holds `settle` up until it is back, removed or replaced, even one that never held the slot. No format or message changed.

**What remains.** A node that was removed or replaced while cut off, and has run ever since, is beyond anybody's reach, like [a machine that was stood in for](stood-in-machine-gives-a-withdrawn-decision.md). Stop it before you settle.

**Since then.** `settle` [was deleted](../deleting-online-recovery.md). [A recovery](../offline-recovery.md) takes its place, and gives the cluster a new id.
