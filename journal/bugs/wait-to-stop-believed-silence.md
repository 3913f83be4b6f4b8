# `wait-to-stop` let a node go that it could not see

**Found by** a tester of the operator's tools.

**How it showed.** Three of five nodes were deciding. Asked at a node that was cut off, `verdict node wait-to-stop` let one of the three go at once, and every group stopped.

**Cause.** A node that had not answered counted as having no vote to lose.

**Fix.** Only a node's own answer shows that. For a silent one the command waits until a majority is seen without it.
A tester of that fix found that a silent removed newcomer was in no group at all, for `--can-stop` too. It now counts wherever a seat is changing hands.

**Tests.** `TestWaitToStopWaitsForANodeThatIsOutOfTheAskedNodesReach`, `TestASilentRemovedNewcomerMayStopOnlyIfAMajorityIsSeenWithoutIt`.

**Cost.** It also waits for a node that really is down, while one of that node's groups is stopped.
