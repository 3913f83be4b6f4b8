# An empty disk vouched for a machine that was stood in for

**Found by** two testers of [the earlier fix](stood-in-machine-gives-a-withdrawn-decision.md).

**How it showed.** A slot was settled while an empty disk stood in for a machine. That machine started again, and reached only peers on empty disks, or on disks that it knew to be fenced.
It gave the withdrawn decision to every call.

**Cause.** Any message from a seat's holder counted towards the majority that a replica must hear after its start. But only disks that have forgotten nothing are sure to know of the stand-in's claim.

**Fix.** A seat counts once it has spoken as a voter, in the latest incarnation that the replica knows there. A replica that has ended its catch-up needs nothing more.
The slots that decide maps keep the old rule, so that a loss still finds a next map which only one disk has.

**Test.** `TestAMachineThatWasStoodInForTakesNoEmptyOrFencedDiskForAMajority`.

**Cost.** A voter that starts beside peers of which too few vote refuses the decisions that it knows, until they do. Its group has no majority then, and decides nothing either.

**What remains.** Old machines that fill a majority of the seats, and of which none knows of a stand-in, are [a majority put back](../what-no-node-can-tell.md).
