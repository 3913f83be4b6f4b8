# A zone dies on fifty machines

## The question

This was written before the machines were taken. At the target's load, [a killed zone broke promise 4](a-slow-survivor-on-separate-machines.md#fifty-machines-where-the-time-goes), both as it died and as it returned.
Where do the late calls wait, and why? Fifteen machines do not show it, and nor do 25 processes on one machine with 600 clients. So it takes fifty, with a trace of each late call and a profile of each node.

## The method

It is that of [the earlier run](a-slow-survivor-on-separate-machines.md#fifty-machines-where-the-time-goes): 100,000 decisions a second from 4,000 Go clients, on empty stores. Of 28 s, the zone's 17 nodes were dead from the 5th to the 17th.
[A patch](a-zone-dies-on-fifty-machines-trials.diff) had each late call print its attempts, and what its client thought of the five replicas. No answer was wrong, and the slots were not read back.
Three sets of machines were taken in turn, for 70 core-hours. **They differed more than the builds did,** since only a set of five with slow survivors is ever late.

| machines | build, in the order played | late, of 3.3 million proposals | timed out | the worst second's p99 at the death, ms | at the return |
|---|---|--:|--:|--:|--:|
| first: two survivors of one set lost over two cores each | before | 692 | 0 | 577 | 1,556 |
| | 0.4.0 | 24,216 | 4,205 | 4,292 | 330 |
| second: likewise | with the fixes to the return | 12,337 | 322 | 2,801 | 1,777 |
| | before | 0 | 0 | 614 | 311 |
| | with the fixes to the return | 6,351 | 137 | 2,490 | 647 |
| third: quieter | with all fixes | 0 | 0 | 121 | 108 |
| | before | 1,669, all at a sender that fell a second behind its plan | 0 | 218 | 98 |
| | with all fixes | 0 | 0 | 408 | 325 |

The waits are the median sender's. One or two senders' reports are missing from five of these runs: one could not be fetched, and the others had started late and were stopped first.
**So the fifty machines found the causes, but do not show that they are cured.** That is shown only on one machine, below.

## The return: every node left its calls to the others

A returned node shakes 4,000 hands while it copies, so it wakes late. Since the other returned node was aside, it counted as needed, and [only voted](a-slow-node-only-votes.md). So did one survivor after another, as each got the calls of the last.
Nodes of other sets passed those words on, and a client hears from a node only when it calls that. Within a second clients held all five for starved, and sent 45,000 attempts a second through the other 45 nodes, which hedged them again. This was a regression from 0.4.0.

- A node becomes starved only beside a voter that is absent. One that is aside only keeps it so. Waits of under 10 ms on cores with idle time do not count.
- Only its neighbours name it to clients.
- A client that holds all five for starved believes none of it. It sends the calls of a strained set through no other node while a replica still answers.

Attempts through other nodes then fell to under 50 a second. In the second set's runs the first rule may have cost something: under the old one a slow node was starved before the zone died, and its set was never overloaded.

## The death: an overload that keeps itself going

We first took this for the starved nodes' doing too, and it was not. In the late set, runs carried only the survivors' own fifths for six seconds, and the rest went in two phases. Five nodes on one machine show the same, once 2,000 clients call them.
With the two dead from the start, three nodes carry the load easily. If they die under it, the three never get there:

1. Until the stand-ins have earned their turns, the dead nodes' slots take two phases, which overloads the survivors.
2. The fetch that earns a turn waited for the links' queues to end.
3. Clients hedged their late proposals at another survivor, which sometimes won first. They then passed the home over, so its slots took two phases as well. The client ends such suspicions when most replicas are suspects, but did not count the dead ones.

Nothing is gained by passing over a replica that every majority needs. So it keeps its proposals (`client/needed.go`), unless it is mute, refuses, or has had one for a second. A fetch for a turn waits for queues for 250 ms at most.

Each cell is the proposals that timed out after 3 s, in single runs of 8 to 12 s on five nodes of one core with TLS, 20 groups and 2,000 clients. Two nodes die at 2 s. The machine's other cores were busy.

| | one survivor beside three busy loops, at 20,000 a second | all three, at 9,000 | all three, at 10,000, which is their capacity |
|---|---|---|---|
| before | 32,873; 1,179 | 12,788 | 64,224 |
| the fetch passes queues, and dead seats are passed over at once | 12,227 | | 60,255 |
| the dead count towards an acquittal | 0 | | 54,418 |
| that, and no hedge past a needed replica | 17; 0; 0 | 0; 13,243 | 38,390 |
| that, and the fetch passes queues | 0; 0; 0 | 0; 5 | 0 |
| that, and dead seats are passed over at once | 0; 13,091 | 0 | 0 |
| that, and proposals are kept back until the turn is earned | | | 8,880 |
| **as it is** | **0; 0; 0** | 8,780; 0; 0 | |
| as it is, but the second counts from the replica's last decision | 0; 0; 0 | 226; 6,385; 0 | |

To pass dead seats over at once, to keep proposals back, and to count from the last decision gained nothing, and were left out. The last of those was in the build with all fixes on the fifty machines. The trials' rule was simpler than the final one, which must also leave a node that only this client takes for needed.

## What remains

Three survivors at nine tenths of their capacity can still stay overloaded after the death, with a crowd of quiet clients: `TestKnownIssueSurvivorsNearTheirCapacityStayOverloaded`. We did not trace that.
The packages and plain HTTP callers do not know the rule, and were not timed.
