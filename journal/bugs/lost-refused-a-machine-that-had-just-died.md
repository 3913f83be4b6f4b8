# `node lost` refused a machine that had just lost its power

**Found by** a test run, after [the check for live nodes](lost-took-nodes-that-voted.md) was added.

**How it showed.** The command said "A node that answers is not lost" of a dead machine.

**Cause.** A member counts an open link as a sign of life, since a busy node may drop a question. A link to a node of other groups outlasts that node by 3 s, and a question waits 1.5 s.

**Fix.** If some node was silent, the members are asked again, for up to 6 s.

**Test.** `TestAMachineThatHasJustLostItsPowerIsDeclaredLost`.

**Cost.** While any member is down, a refusal takes some 6 s.
