# Moving a seat

## The problem

[The first design](changing-members.md) made a change of members one cluster-wide step. A seat was given away before its new node had copied anything, so to call that off
took a further term and a catch-up. The change ended when every new holder of every group voted, and after a wait by timer. Each version of the map was the whole file, decided in
whichever group its name hashed to. Some 27 bugs came of that. On 50 nodes with a tenth of the groups stopped, 7 of 8 replacements in sound groups failed. One moved seat gave all 200 groups new homes.

## What replaced it

[Three steps for each seat](../internal/core/moves/moves.go): enrol, grant and finish. These choices were settled by argument, unless a figure is given.

| question | chosen | the other way |
|---|---|---|
| When is the term fixed? | At enrolment. A learner is then the replica that it will be, with one flag that forbids its claim, and a grant neither restarts it nor changes its header. | At the grant: a second kind of header, and a second copy before the claim. |
| How many learners has a group? | One for each seat; only grants take turns. The planner then works on the final placement, and each command knows when its own part is done. | One. A node that never came would block 166 of 200 groups for the next `add`. |
| One chain of steps, or one for each group? | One, with many steps in a version. Gossip, the stored map and clients keep comparing one number. | 10,000 version numbers. |
| Who proposes steps? | The control group's nodes, which ask the learners. | Each learner: hundreds of rivals on one slot. |
| Does a new holder claim as soon as it is granted the seat? | Only while it has still copied a majority that is in reach. | It could return after an hour, and end a vote that its group needs. |
| Is a silent learner dropped? | No. It is asked before it is enrolled, and named if it dies later. | That takes a timer, or a restart would cost hours of copying. It belongs to healing. |
| How does an old cluster begin? | One last version is decided the old way, and only raises the format. | Starting afresh could reuse a version that was decided, and that only a stopped node has stored. |

A removal no longer waits for the other members to copy the leaving node's decisions. The new holder has them all, so each is on as many seats as before. The wait served only online recovery, which is [gone](deleting-online-recovery.md).

## Figures

On a shared and overloaded machine, one run each.

| | before | after |
|---|--:|--:|
| replacements that end beside a stopped group, other than the control group | 1 of 8 | 8 of 8 |
| bytes decided to begin replacing one of 2,000 nodes, with 10,000 groups | the file, now 649,000 | 198 |
| groups with two seats in one zone, after growing from 5 nodes to 15 in five zones | 77 | 0 |
| new links that a warm node opens for 1,000 proposals, among 600 nodes | not counted again | 7 |

A node applies such a decision in 3 to 6 ms. It still stores the whole map for each version that it follows, which takes 30 ms to print at that size.
A plan takes 0.04 to 0.35 s at 2,000 nodes, and 1.7 s to give a sixth node its 8,333 seats. At first it did not end in 40 s with uneven zones: it searched again for each node of a zone that could take nothing.
Replacing a dead node of five with 10,000 groups took 48 s and 49 versions, on three cores.

Growing one node at a time from 5 to 15 moved 830 seats, where one plan would need 667. One of 2,000 nodes in three zones got its 25 seats by 42 moves.

The checker proves a whole move at three replicas with one proposer and a read. With the seat moving on it takes 1.6 million states and 115 s of processor to a second new node, and 393,183 states back to the old holder.

## Wrong guesses

- *"A seat that comes back to its old holder can count as a lost disk, like any that moves on."* One simulated run in 3,000 removed a new node just after its grant, and restored one other disk. That group of three then needed a
  recovery, though the old holder's disk was whole and nobody had claimed its seat. So an old holder that has heard of no claim still inherits its own disk. That is nine lines, and all that is left of taking a seat back.
- *"One seat at a time needs no exception."* Once in 6,000 simulated runs, a node of three died for good between another seat's grant and its claim. The new holder could not copy a majority, and the dead node's learner waited for it.
  The new holder could claim regardless, but that pauses a group which has no vote to spare, and stops it if the new holder then dies. So the dead node's seat is granted out of turn.
- *"With learners, the removal of a dead node always ends."* Say that f is added to a, b and c, and b dies just after f is granted c's seat. Then f waits to copy b, and nobody is left to take b's seat out of turn.
  The removal of b waited in silence, where it had been refused with a cure. The command now names b, and advises `replace`. A throwaway model of the planner and the steps needed a further machine in 27 of 6,000 runs, all in groups of three, and never two.
- *"A map is stored before it is followed."* Not one that arrived while the store opened. A crash could then leave a learner's header beside a map that calls the node a holder, so nothing forbade its claim. Replicas now start by the stored map.
- *"A learner hears of new holders as any replica does."* Nobody sends to a learner. With both its sources replaced meanwhile, it asked them for ever. It now starts afresh when the map is ahead of its epoch.
- *"One seat in each zone should always win over load."* The first node of a fifth zone would then get every group of a large cluster. The rule now holds only up to twice the average load.

## What it costs

Nothing is inherited any more past a new holder that claimed its seat and never voted. If the seat moves on from one, it counts as a lost disk until the next holder votes, which is normally one round trip and a flush after its claim.
A reboot in that moment needs a `vouch` in a group of three. Before, that took two such holders in a row. The simulator counts such a holder among the lost disks.
