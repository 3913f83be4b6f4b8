# Absent seats

**This design was [withdrawn](#why-it-was-withdrawn) before any release.** Its code, rungs and tests are in `ef7a890f`. The rest of this entry describes it as it was built.

## The problem

A rebooted replica cannot tell its disk from a snapshot, so a catch-up among rebooted disks [waits for every seat](bugs/waiting-after-reboots.md).
One machine that had been dead for a week therefore turned the next reboot of a zone into an outage, until an operator came. With three nodes, one reboot was enough.
Healing did not help where there was no spare. That broke promise 4 with default settings, and with no fault but honest ones.

While the dead machine's group still votes, though, it can make sure that it will never need that disk. The rule and its argument are at the top of
absence.go: a seat goes from *present* to *leaving*, *absent*, *returning* and *present* again.

## Options

| | why, or why not |
|---|---|
| Trust a rebooted disk unless a peer's stamp disproves it | It ends every wait, but one reverted machine can then decide a slot again. Not built. |
| Declare the node lost after a time | A lost disk is one of the minority that may forget, so two dead of five, or one of three, would still stop at a reboot. And a timer would cost an answer. |
| Fence the seat with an incarnation that nobody holds | Dropped on paper, for the two reasons below. |
| A list of absent nodes in the cluster map | A map that is put back with its machine is no evidence, so the witnesses would be needed all the same. It would also need the control group. |
| **A counter for each seat, in the epoch** | Chosen. Its remainder by four is the stage. |

The epoch already does nearly all that the mark needs. It is merged by maximum, flushed before any message shows it, and carried by every reply, run and attestation.
A change of it strikes out a seat's replies, and voids the pages that a catch-up has counted. So the rule adds one flag to pages and no kind of message.
The counter fills the padding of `Incarnation`. An epoch in which no seat has ever left has the same bytes and the same stamp as before.
Any other is malformed to release 0.3.0, and no seat is marked before the map says that every member is upgraded.

## Wrong guesses, caught on paper

- *"A seat that was away can be treated as a disk that is behind."* That needs no new state: a tied incarnation does it. But a whole disk would then count as lost after five minutes of a partition.
  In a group of three, one lost disk beside it would take a recovery.
- *"The second step can be a higher incarnation."* The absent node may reboot and claim the next count meanwhile, and vote in it after a vouch. A mark that outranked that claim would hide its votes.
  So the mark is ordered apart from claims, and *returning* outranks *absent*.
- *"Any three other seats are witnesses."* Say that d and e are absent, and d returns with a, b and e. If a and b are put back, they go on with c and leave out both nodes that know.
- *"An absent seat's disk is whole, so it may count as a source."* It may supply records. But a claim or a notice that it alone completes a majority for is not found by a catch-up that leaves it out.
- *"The mark belongs to the node."* A new holder that inherits the absent disk would vote with one other seat of three, and that seat could be put back.
- *"A node whose disk hangs cannot return."* One whose reads hang can, and was to be marked again every second. A node in reach now gets the whole healing time between two marks.

## A wrong guess that decided a slot twice

*"Once a seat is absent, all is on a majority of the others, so a bare majority of disks is enough."* The first version said so, and passed the checker and the simulator. A second reading found this.
Seat e is absent, and snapshots of a and b are taken. Then e returns with a, b and c as its witnesses, and the seat of c passes to f, whose notice is on a, b and e. A slot is decided by a, b and f.
Now a and b are put back, and c, which is no member any more, is emptied or declared lost. Only two members have forgotten, but a, b and d went on without e and f, and decided the slot again.
The same happened if e was marked between the notice and the claim, since the copies of a mark carry no notices.

A catch-up now needs four disks of five as before, unless two seats are absent. So one absent seat, one lost disk and a reboot of the rest wait, as they always did.
`TestAFinishedMoveOutlastsTheFormerHoldersDiskBesideAnAbsentSeat` has both stories. No rung has them: they take five replicas, a move, two rollbacks and a third disk that is emptied.

## Why it was withdrawn

A third reading found another way to decide a slot twice. It needs only one machine of three to be put back, and every other disk stays whole.

1. The seat of c is granted to f, which has copied a and b. It claims the seat, but is cut off before anybody hears of that.
2. Now a and c mark b absent, and a snapshot of a is taken. Then c goes out of reach.
3. Next b returns, with a and f as its witnesses. So f can copy a and b, and votes. They decide a slot.
4. Then a is put back, and reaches only c. Neither knows of the claim or the return. They leave b out, and decide the slot again.

At five replicas it takes two snapshots, beside one absent seat or two. With one, the move may begin long after the mark. The notice does not help, since nobody waits for a new holder while the old holder's disk is current.

The argument needs two things. A catch-up that leaves a seat out copies every other *disk* of its epoch, and a return is on a majority of those very disks, so one that has not forgotten tells of it.
But witnesses are counted by *seat*. A new holder answers for its seat from its claim on, and only the absent seat need share that claim with the machines that are put back. The two rules then vouch for each other:
the return counts on the new holder, and the claim counts on the seat that has returned.

| option | why, or why not |
|---|---|
| Mark no seat while one moves | The move may begin after the mark. |
| Count a new holder as a witness only once it has voted or inherited | It stops these stories. But a new holder that is declared lost counts as a witness too, without any page. It also makes a return and a move wait for each other, and no proof covers it. |
| Keep the rule in the core, and let no node mark a seat | It would be dead code with a known flaw. |
| **Remove it** | Chosen. A reboot beside a long-dead machine waits again, and a node that returns votes at once again. |

The ladder missed it because `--absent` and `--move` both take the first seat, so its proof moves only the absent seat itself. To try again, first have the checker find both double decisions by moving *another* seat, and then mend the witnesses.

## What it gains

Losses of power on real processes, each node on its own ext4 disk, 30 s after the deaths and with `--heal-after 10s`. The time is until 100 new slots are decided, in one run each.

| nodes | dead | rebooted | before | now |
|--:|--:|--:|---|--:|
| 5 | 2 | 1 | stops | 0.20 s |
| 5 | 1 | 2 | stops | 0.40 s |
| 5 | 1 | 4 | stops | 0.16 s |
| 5 | 2 | 3 | stops | 0.13 s |
| 3 | 1 | 1 | stops | 0.07 s |

A reboot within the healing time of a death still waits.

## The price

**After a long partition, the nodes that return cannot replace one that has failed.** The table is of nodes that were frozen for 9 s, with 200 groups on a crowded machine.
It gives the time from their return until one of them decides a slot and is ready, in three runs each.

| nodes | were away | a further node dies at the return | `--heal-after off` | marked absent |
|--:|--:|---|--:|--:|
| 3 | 1 | no | 0.03 to 0.74 s | 0.06 to 0.08 s |
| 5 | 2 | no | 0.05 to 0.38 s | 0.13 to 0.55 s |
| 3 | 1 | yes | 0.02 to 0.71 s | **stops** |
| 5 | 2 | yes | 0.04 to 0.34 s | **stops** |

No protocol avoids both stops. Say that c was away, and that a and b may go on after a reboot without it. Now c returns while a is out of reach. If b and c decided a slot, b could be put back to before
the return, and would then go on with a, exactly as after an honest reboot. So one of the two cases must wait. We chose by how long each is open. The old stop threatened for as long as a machine stayed dead.
The new one needs a second node to be down at the moment of a return, and then the group was stopped already, or became so within that second. It ends when that node starts, even on an empty disk, or is declared lost.
The simulator met it by itself in one of the first 1,600 seeds, where a node that was being replaced never came back.

Three smaller costs:

- A witness that was declared lost, or stood in for by an empty disk, leaves an old disk that has not heard of the return. If that starts again it is one of the minority that may forget. Before, the wait for every seat exposed it even beside a whole minority of snapshots.
- A majority that is put back used to wait for the remaining seats, whose stamps would expose it. It no longer waits for a seat that its snapshots have as absent. That was outside promise 1 before, too.
- All of a node's groups are marked at once, and each changes its epoch twice. At 5,000 decisions a second on three shared cores, the p99 of that second was 8 ms in one run, like the others', and 47 ms in a run beside another cluster. It was not measured at the target's rate.

## Checking it

The model may mark a seat at any moment, and its holder lives on. At first no proof ended: with one proposer and no fault, the proof by cases had 5,500 local states after 30 s.
It mixed the messages of all five epochs in one abstract state. One `Env.Mark` at the start of an absence brought that to 219, and the proof beside a rollback to 2.4 s of processor time.
The merging search took two minutes without any fault. New rungs cost a plain check about 70 s of processor time.

| replicas | proved, with one proposer and a read | processor time |
|--:|---|--:|
| 3 | a mark and a return, while a machine goes back to before the mark | 2.4 s |
| 3 | the same, with any disk emptied or put back to any flush; run once, and not in the ladder | 13 min |
| 5 | one absent seat returns, while two machines go back to before or after the mark | 2.9 s |
| 5 | two absent seats, likewise | 2.5 min |

These had not ended after seven minutes by the clock, and are only sampled: the marking itself at five replicas beside two rollbacks, two absences in turn, and a seal beside an absence and a rollback.

Of thirteen planted bugs, the plain rungs turn eight into a broken promise, and those are [kept](../internal/lab/plant/bugs/README.md). The other five break only a lemma in the samples, which fails a check too:
a copy that is announced before its flush, an absent witness, an absent source, a late reply that is not struck out, and a catch-up with too few disks.
Two lemmas are new, and an old one no longer counts an absent seat among those that know of a claim. Without that change nothing found the absent source.

The simulator's judge is told which seats are marked, and excuses a majority that needs one of them without its witnesses. Where a step has kept nodes away for the healing time and five seconds more,
it demands answers within seven seconds of any reboots of the rest.
