# A lossy minority held up a quick majority

**Found by** a model-run test of the core.

**How it showed.** Two nodes of five lost a third of their packets. The other three refused 55 of 90,000 proposals, and now refuse none.

**Cause.** A lossy link is prompt between its stalls, and suspicion ends with the first prompt echo. So calls kept asking those nodes, and sound replicas waited up to a second for each of their rounds.

Traces showed a second cause. A replica drops a reply that waits for its flush when a higher ballot or the decision arrives, since the round's owner will hear of that too. Over a stalled link it does not, and it waited 500 ms to ask again.

**Fix.** A link that has stalled twice in 10 s falters for 4 s. While a majority's links are steady, calls ask its node last, no replica waits for its rounds, and a round that it overtakes is told at once. The core is unchanged.

**What was tried.** Each try was judged by the simulator's seeds of [failing links on slow disks](failing-links-on-slow-disks.md), of which 8 in 1,500 failed before.

| | seeds that failed |
|---|---|
| faltering for 10 s, which outlasts the 5 s that a mended link is given | 12 in 1,000 |
| for 4 s, passing on only decisions | 9 in 1,500 |
| and telling overtaken rounds | 19 in 1,500 |
| on slow disks, only asking the node last | 13 in 1,500 |

On slow disks a new round costs more than a stall. So the fix applies only while flushes take under 60 ms.

The simulator also found a fault in the first draft. The two ends of one lossy link shunned each other, and preempted each other for 4 s. So a ballot beyond round 2 is left its time, whoever has it.
And links that large values had filled passed for lossy, which cost a third of their decisions in `TestFullLinksShedCallsAndDoNotCollapse`. So a link that has had 64 KiB of those in flight in the last 4 s is not steady. Under such a load a lossy minority can still cost answers, which was [mended in part](large-values-hid-lossy-nodes.md).

**Test.** `TestALossyMinorityCostsTheMajorityNoAnswer`, `TestAFalteringRivalIsPreemptedUnlessDisksAreSlowOrItIsADuel`, `TestARoundIsToldThatAFalteringRivalHasOvertakenIt`.

**Cost.** After two pauses of 100 ms, a node's slots take two flushes in place of one, for 4 s.
