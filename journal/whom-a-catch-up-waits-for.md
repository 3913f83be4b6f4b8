# Whom a catch-up waits for

Three decisions below were later reversed: [no timer passes over a seat](bugs/a-pause-changed-an-answer.md), [a new holder copies the old one](bugs/hand-over-stalled-groups.md),
and [an accepted loss keeps its own order](bugs/accepted-loss-depended-on-order.md).

## The problem

A slot was decided twice, with all five nodes up, in a case that [failures.md](../docs/failures.md) said was survived.

A catch-up that finds no majority of current disks may end with four of five (`Replica.Settle`), and an accepted loss
with three (`Replica.AcceptLoss`). The core allowed either at any moment, and left the moment to the node, which took a
seat for silent if no page had come from it for a second. But a node fetches for only 48 groups at once, and probed a
seat that queued for its turn after 0.1, 0.2, 0.4, 0.8 and then 1.6 s. So once a copy took over about three seconds, the
node's own pacing made a healthy seat look silent. It was always the seat with the most to copy.

On real processes, with a million slots and two machines restored, a rival won 69 of 519 decided slots. With 1.5 million
slots and three disks lost, `accept-loss` ended without both survivors.

## What cannot be had

These two look the same to a, b, d and e for as long as c says nothing:

- a and b have rebooted honestly, and c is dead. The four must go on, or a loss of power that kills one machine needs an operator.
- a and b were rolled back, and c, which alone holds a decision, is slow. The four must wait.

So either some failure detector takes part in safety, or four never go on unaided. What can be chosen is what the
detector looks at, and how many faults it takes to fool it.

## Options

| do without a seat when | result |
|---|---|
| no page has come for 1 s (the old rule) | Wrong in 96 of 100 simulated runs with pages of two records and four places to fetch, and in 0 of 60 with the shipped constants and 3,000 slots. |
| the same, unless its last probe found a difference | Wrong in 7 of 100: a probe times out, and that erased the note. Any rule about pages measures our own queues and the other's load. |
| our link to it is down | Wrong in 0 of 100. But a rolled-back node that is also cut off from c alone passes c over, and that is only two nodes with faults. Not built further. |
| never: all five, or an operator's `vouch` | No timer at all. Gives up "four are back", which is the likelier case by far. Not built. |
| **the links of all four to it have been down for 3 s** | Chosen. To fool it, c must itself be dead, frozen or wholly cut off, which is a third fault. |

Each page now says which seats its source cannot reach, and the core does without a seat only if it and every source say
so (`Replica.Missing`). The node reports links and nothing else. `AcceptLoss` follows the same rule, and also needs the
operator to have been shown the node's name. An heir counts the old holder of its own seat as missing too. Before, it
could settle on the other four and fence the one replica that still had a decision; no timer was needed for that.

Three seconds, because a node that starts waits up to two for its store before it answers its peers, and four that
return must decide within seven. The constant replaces two: the second of patience, and the ten minutes for which an
operator's consent lasted, which a large copy could outrun.

## What it costs

- With two or more rebooted and a fifth dead, the group goes on 3 s after the start, not 1 s.
- A fifth node that is up but cannot be copied holds the rebooted ones back until it is mended or stopped: a hung or full
  disk, or a node that only some reach. A hung disk and a large store look alike from outside, so a longer timer for
  that case would be the old bug again. The `503` names the node.
- A page is a byte longer, and the peer protocol is 4.

## Where the timer's edge is

In a collapse on two-core machines, links went up and down for minutes, so we asked whether overload alone could make a seat gone.
On real processes, with 30,000 slots that only c held and two machines restored, we let c run in short bursts for 25 s, once each:

| c stands still for | and runs for | times that each peer saw it go down | reads of decided slots |
|--:|--:|--:|---|
| 1.5 s | 20 ms | 18 to 20 | 3,861 right, the rest refused |
| 2.5 s | 20 ms | 11 to 14 | 2,493 right, the rest refused |
| 2.5 s | 5 ms | 12 or 13 | 453 right, the rest refused |
| 4 s | 20 ms | 2 to 4 | **"undecided" after 4 s** |

So a link that flaps is harmless, and a node that completes no handshake with anyone for 3 s is gone, whatever the reason. Two ways to
move that edge were not built. To count any byte heard from c would let a one-way cut stall the group. To require a refused
connection, which takes no timer, would need an operator whenever the fifth machine stays dark after a loss of power.
The checker used to let only two replicas, and only those that cannot vote, be wrong about a link. It now lets any three.

## An accepted loss, moved into the core

The node used to remember the operator's word, ask for a new copy (`Recopy`) and wait for its own salvage, so the checker saw none
of that, and two holes had been found there by reading. Now `AcceptLoss` does all three (`replica/loss.go`), and a page has two more flags:

- **The source has damaged files to read.** Only an accepted loss waits for that. Holding the pages back instead would have held up
  every ordinary catch-up beside a damaged disk.
- **The source has accepted a loss, and only has to be waited for.** The others then stop advising the command, and begin to salvage.

The hard part was to say in the model that the operator acts *after* another node has its real disk back, since a node's actions
cannot see other nodes. A monitor that excused earlier acceptances broke the lemmas in the excused runs. So the operator's
word is a message, which the node with the real disk sends. Then nothing is excused, and every promise holds as it stands.
The merging search does not end on these scenarios (949,000 states in 37 s), and on one [its verifier rejected its result](choosing-the-search.md#guess-then-check). The proof by
cases takes 2 to 7 s.

## While a seat changes hands

A reading of `Settle` beside a replacement found that a new holder says "behind" between its claim and its first vote, and so was
left out like an empty disk. We guessed that this lasts some milliseconds, and could not hit it by timing. But the claim counted
copies of any age. With d and e away, f copied a and b; those died; d and e came back; and f claimed the seat of c, on three
copies. That left two votes where c, d and e had been a majority, for as long as a and b stayed down. When they came back rolled
back, they passed f over, and 7 of some 14,400 reads of decided slots said "undecided", with all six nodes up.

Now a new holder forgets a copy when that link goes down, and its pages say that it is no lost disk. Only a new holder forgets:
any other catch-up must be able to end while links flap. What is left is the decisions between its last copy and its claim. To keep those too, it would
have to copy the old holder after the claim, which takes a second source in one seat and another use of the timer. The page on failures lists it instead.

Twelve schedules of faults during a replacement or a change of home then broke no promise in `verdict chaos --tls`: losses of power
to all, two rollbacks, a wiped or mute newcomer, a frozen majority. Each ran once, at 700 slots a second.
Emptying the five founders of a cluster that had grown to ten did not form any group again whose seat had moved, in 14 tries, since the
others reached them first. The groups that had never moved were formed again, silently. That is as documented, but the page had spoken only of whole clusters.

## A group that formed again beside the living

That last result was a wrong answer with the evidence at hand: 153 of 1,000 decided slots read as undecided, from five nodes
that were refusing for their other groups at that very moment. Each replica judged its own group, and nothing passed between them.

| a blank node forms a group | result |
|---|---|
| unless one of its groups has already shown that it ran before | A race, which the group with the five nearest disks can win. Not built. |
| once every node of all its groups has said that it is new | No timer, and sound while any neighbour keeps its disk. But one machine that is dead on arrival keeps nearly all of a new cluster from forming, and a group must form once its own five have started. Not built. |
| once half of its neighbours outside the group have said so | No timer either, but five of ten still do not form, and a sixth empty disk can outrun the evidence. Not built. |
| **once every such node has said so, or is gone** | Chosen. It uses the catch-up's own test (`Replica.Missing`), and no new constant. |

We wanted no timer here, and that cannot be had. Five new nodes whose neighbours have yet to start, and five emptied ones whose
neighbours are cut off, see the same. So the timer that already bears on an answer bears on this one too, only where no evidence is in reach.

The rule is `replica/past.go`. A page says whether its source still hesitates, since the evidence may lie with only one of the five.
The node does no more than take the worst of its replicas' findings. Forming takes one more round of probes, up to 0.2 s, and 3 s more beside a node that is late.
The ten-node run now refuses those 153 reads and names `accept-loss`, in 18 tries of 18. Its five start with the first cluster file, so there it is
still a race, which the living nodes won each time. To undo a founding afterwards, a group would need an identity that outlasts its founders. That was not built.

The checker runs one group, so it sees this rule only as never holding a group back. `past_test.go` and the simulator's `lose-majority unmounted` test it.

The `503` also used to advise `accept-loss` at an empty disk while a seat's old holder was dead, though the new holder must come first.
It now names the new holder, until that has claimed the seat.

## How it is tested

| | on the old rule |
|---|---|
| `forget_test.go`: real nodes, and the only holder's flushes held up for 5 s | both tests say "undecided" of a decided slot |
| `verdict check --replicas 5 --disk-losses 2 --snapshots --in-reach`, sampled | a stale "undecided" within 3,000 to 27,000 runs, on three seeds |
| the same, if one replica's word makes a seat gone | within 3,000 to 42,000 runs |
| `verdict check --replicas 3 --disk-losses 1 --accept-loss --in-reach`, complete | within 727 sampled runs |
| the same with `--wrong-data`, if an earlier copy counts; with `--salvage`, if a source's files, or the replica's own, are not waited for | in 2 to 3 s each |
| with `--salvage` and slow flushes, sampled, if a page does not wait for the salvaged records' flush | in 16 s |

The first form of the five-replica scenario let any node go back at any time, and 100,000 runs missed both bugs. The
rollback has to strike exactly two of the three that voted. `--snapshots` now names the two, and waits until they hold something.
No complete search of it has ended: 3.7 million states in 40 s.

## Why five audits missed it

- **The model and the page made different claims, and each was checked only against itself.** The model allowed one
  unnoticed rollback and let `Settle` come at any moment, which is safe. The page promised two. That claim rested
  on the timer alone, in a package whose comment says that it decides nothing about safety, so nobody read it for safety.
- **The fourth audit saw the timer, and wrote it down.** "Within about a second of each other" went into the page as a
  limit on the other nodes. Nobody asked whether our own node could use that second up.
- **Every test of it was small.** The probe of two rollbacks has one slot, and those of `accept-loss` up to 200. The
  copy ended in milliseconds. The tests with millions of records had three current disks, and so never met the timer.
- **`verdict chaos` never draws two unnoticed rollbacks, and never runs `accept-loss`.**
- **The unit tests pinned the rule, not its purpose.** One asserted that a seat is left out after a second.
