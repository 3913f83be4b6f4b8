# A removal and an add waited for each other

**Found by** a tester of the operator's commands.

**How it showed.** Of three nodes c was dead. `node add d` and then `node remove c` never ended, and nothing said why. Decisions went on. So it went with two of five dead.

**Cause.** Where d was taking a live node's seat, it had to copy c first. And no node was left for c's seat there, until that hand-over had ended.

**Fix.** Such a removal is refused at once, and names `node replace`, which ends both changes (`checkRescue` in `node/members.go`).
To call the hand-over off would not do: d may have claimed unseen, so the old holder would need a new term, and for that c as well.

**Tests.** `TestARemovalThatCouldNeverEndIsRefusedAndAReplacementEnds`, `TestADeadNodeOfFiveCanBeRemovedDuringAnAdd`.

**Cost.** The cure takes a further machine. The add itself [still waits](add-waits-for-a-dead-node.md) until then.
