# Replicas whose clocks differed copied what they had

**Found by** a run on fifteen machines, of which four jumped two hours ahead and four ten minutes back.

**How it showed.** Under load each node copied 2,000 to 6,000 records a second, for as long as the clocks differed. No answer was wrong.

**The cause.** Replicas compare their *ripe* records, and leave out those that may be on their way. Each judged that by its own clock, from the time in the proposal.
So a replica with a wrong clock left out nothing, and a proposal from such a node was ripe everywhere at once.

**The fix** (`sums/clocks.go`). A store samples the times of its new votes, 50 a second, and so learns the clocks that propose, as offsets from its own. It keeps the recent seconds of each apart, and a summary names the seconds that it leaves out.
No replica compares its clock with another's. If all proposals agree with a node's clock, its summaries are as before.

| rejected | why |
|---|---|
| Ripeness by the time of arrival | Copied records would be unripe too, and each of their seconds takes 2 KB. |
| The source compares its records of three seconds ago with all of the caller's | The difference is three seconds of load, which no probe can decode. |
| The clocks in the peers' summaries | A proposal may come from a node that shares no group. |
| One time for the whole cluster in each proposal | Callers see that time, and it would need a protocol of its own. |

**A wrong guess** was that one bound could say whether two clocks are near enough to share their seconds. At just 20 s, two replicas disagreed about that for good.
The bounds for keeping and for leaving out now differ, and the records of a second are told apart by when they came. Every difference from -40 to 40 s, in steps of 0.1 s, then passed.

**The test.** `TestReplicasWhoseClocksDifferSeeOnlyWhatIsMissing`, and `TestProposalsFromClocksThatDifferAreNotCopiedAgain`, in which three nodes copied 481 records in 20 s without the fix, and none with it.

**The cost.** A jump still causes needless copies for 5 s, and for up to 20 s more between near clocks. While two clocks are 1 to 20 s apart, a missed decision is repaired that much later. It needs map format 6.
