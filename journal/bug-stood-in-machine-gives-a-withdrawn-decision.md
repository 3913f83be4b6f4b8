# A machine that was stood in for gives a withdrawn decision

**Found by** a tester who followed up earlier suspicions. **It is open.**

**How it showed.** A slot was decided twice while one machine was away. As `settle` advises, its node was started on an empty disk, on a spare machine, and the slot was settled.
The first machine then returned, not rebooted and cut off, and gave the withdrawn decision to every call. It does not if it has rebooted, or once it hears a peer.

**Cause.** `settle` needs each node of the slot to store the conflict, and the empty disk did. By its own counters the old machine has forgotten nothing, and such a node
[answers alone for the decisions that it knows](../docs/failures.md).

**Why no change to `settle` can mend it.** Take a second run, in which the machine was only cut off, and no slot was decided twice. It holds the same bytes and hears the same silence in both, so it answers
the same. `settle` cannot reach it, and cannot tell a machine that is away from one that is destroyed. To wait for it would keep the slot refused for ever after a lost disk. To ask for a `replace` changes nothing for a machine that is cut off.

**What would.** A node could ask a majority before it tells any decision, or hold a lease, which would rest an answer on clocks. The first adds a round trip to every read and retry, and ends the manual's promise that a node which is cut off
answers for what it knows. It was not tried: it changes the core's path for reads, for a slot whose callers have been told both decisions already.

**Changed.** The error of `settle`, its help, the manual and the changelog now say that the old disk must never run again. That is no fix.

**Test.** `TestKnownIssueAMachineThatWasStoodInForGivesAWithdrawnDecision`. It also requires the kept decision there once the peers are back.
