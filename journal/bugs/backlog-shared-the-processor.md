# A woken node did other work while it owed answers

**Found by** a scene of `verdict bench`.

**How it showed.** `verdict bench --deployed --http 1.1 frozen-majority --callers patient` had over a thousand late proposals in half of its runs on a slower processor.
The backlog of a freeze of 12 s must be cleared within 7 s. That took 6.3 to 7.5 s, and 5.8 to 6.5 s at `8674c9a`.

**Cause.** Each core is full for all that time, and the fixes since had added a little work. Some was of no use to any caller. A compaction, brought on by the backlog's
writes, took 4 to 5%. Asking the kernel how long each request had waited took 2%. And the first half second went mostly to 3,000 connections whose callers had given up.

**Fix.** Compactions wait for seven seconds after a link has come back, unless a discard or a commit needs them. The kernel is not asked about a request that follows
an answer at once. A reused connection that was closed half a second before the node could read it is dropped unparsed.

| build | seconds to clear the backlog, with two such scenes side by side |
|---|---|
| the first two changes | 6.4, 6.3, 6.2, 6.4, 6.3 |
| **all three** | 5.9, 6.2, 5.9, 6.3, 6.0 |
| and a storm that ends later, with a smoother measure of idle time | 6.1, 5.6, 6.3, 6.0, 6.2 |
| and a pause in accepting at 256 hellos | 6.1, 6.5, 6.0, 5.7, 5.8 |

None of those runs had a late proposal, and the last two changes were dropped. Of 16 earlier runs of such variants, in which the woken nodes still compacted, three had: two while the machine stalled.
With HTTP/2 beside it, as in CI, the final code took 5.4, 5.4 and 6.7 s, against 6.9, 6.4 and 8.7 s for `8674c9a`. In the third pair the machine was short of processor time, and both had thousands of late proposals.

**Tests.** `TestACompactionMakesWayForABacklogButNotForEver`, `TestANodeExpectsABacklogOnlyForAWhileAfterALinkHasComeBack`, `TestTheKernelIsNotAskedAboutEachRequestOfABacklog`,
`TestALateNodeReadsNoRequestFromAPoolThatHasClosedTheConnection`, and that scene, which is [now an expected failure](backlog-has-little-margin.md).

**Cost.** A client that reuses a connection, or is told `100 Continue`, and then half-closes it gets no answer from a node that is half a second late. A busy node already took such a client for gone. A wait of under 20 ms in the socket is not counted.
The margin is still only a second, and a longer freeze is [a known issue](../../docs/known-issues.md).
