# A node that woke from a freeze passed for a full copy

**Found by** a tester of the operator's tools.

**How it showed.** A node was frozen for 4 s under load. Once it ran again, `verdict status` said that all was well, while
by the same report the node lacked half of the records. That happened in 6 freezes of 10, and now in none of 20.

**Cause.** A comparison with another seat counted for 15 s, and was forgotten only if a tick saw the link down. A node
that wakes dials again at once, so no tick did. A page also counted from when it arrived, however long it had waited, and
even if its seat had lost its disk. A node that dropped decisions because its disk was behind stayed a full copy too.

Spare records and damaged files were deleted by the same flag. That could not take the last copy of a decision: the nodes
that answer must also vote and be a majority, and one of any such majority has the vote. But it could leave one copy,
where the rule promises a majority of them.

**Fix.** A comparison dates from its pull, counts only with a voter, and ends with its link or a dropped decision. A seat
that is back after a break must be compared again. A node that wants to delete records repeats one question, and is told
only of copies that began after that first came (`node/members.go`), so no age of a copy is ever enough.

**Tests.** `TestAReplicaThatWakesIsNoFullCopyFromItsFirstNewLinkOn`, `TestAPageThatWaitedThroughAFreezeMakesNoFullCopy`,
`TestACopyOfASeatThatWasBehindDoesNotCountOnceItVotes`, `TestAReplicaThatDropsADecisionIsNoFullCopy`,
`TestNoCopyFromBeforeANodeAskedLetsItDeleteRecords`.

**Cost.** A deletion waits for the next routine comparisons: 5 to 10 s, or 15 s on a busy node. When a node returns, the
others are `catching-up` until it has answered them. The question about copies has a body, which 0.1.0 ignores: it answers
by the old rule.
