# Healing

## The problem

Three of 30 machines died 45 s apart. No seat moved, and 34 of 200 groups stopped for good with 27 machines up. A thousand machines lose one every week.
[Moves](moving-a-seat.md) could already do without a dead holder, so what was missing was a rule for when to begin them.

## The choices

These were settled by argument.

| question | chosen | the other way |
|---|---|---|
| What happens to a dead node? | The map marks it `away`, and the planner empties it. It stays a member. | Remove it. Names are not used twice, and with TLS a removed node is shut out, so a false suspicion would need an operator. |
| Who notices? | Its neighbours, by the links that they keep anyway. They tell the control group's nodes, which ask it themselves. | The control group polls every node: 10,000 questions a second in a healthy cluster of 2,000. |
| How is an outage told from deaths? | Every node is asked once, just before one is marked. | By the neighbours' reports alone. Nodes whose neighbours are down too would not be counted. |
| Where are the clocks? | In each steward's memory. A restart only delays healing. | In the map: a version for each restart of any node, and clocks to compare. |
| Does an outage count towards the time? | No. | The last nodes of a returning zone would be healed the moment that the zone no longer counts as down. |
| What does maintenance hold off? | The healing of the drained node, for an hour. | All healing. In a large fleet some node is always rebooting. And with no limit, a machine that dies in its reboot keeps its seats for ever. |
| Does a spare keep its seats? | Until the dead node returns, or for good once that is removed. | For good at once. Each slow reboot would use up a spare. |
| What limits the rate? | 16 learners at each node, not counting stopped groups. | One dead node at a time, which one stopped group could block. |
| Is a full disk healed? | No. | Its seats could fill the other disks, one after another. |

## Figures

One run each, on three cores of a busy machine, with 200 groups.

| | |
|---|--:|
| groups stopped after those three deaths | 0, where it was 34 |
| seats moved for them | 102 |
| from a death to full strength: seven nodes with TLS, healing after 2 s | 4.5 and 5.7 s |
| from the return of those two nodes to their full shares | 4.5 s |

`TestAFleetLivesThroughACompressedYear` plays deaths, rolling reboots, lost disks, a zone's outage and growth under load. Its size is a flag:

    go test -tags long -timeout 3h ./test -run CompressedYear -v -year.nodes 1000 -year.months 12 -year.heal-after 15s

With 100 nodes and twelve months it took 279 s. No answer for its 20,133 slots was wrong, and the longest wait was 2.6 s, at the lowest priority on an overloaded machine.
With 300 nodes it ended in the sixth month: other work starved 14 live nodes of processor time, and `node drain` refused to stop a zone beside them.
With 500, on that machine, most links were down from just after the founding. Whether the machine alone was the cause is not known. A steward then began a round at each notice of a further node, and now makes one a second.

## A year of 1,000 processes

**The year passed in the fourth of four runs, the only one with cores of its own.** The others shared their cores with builds and other tests. All ran on one virtual machine of 32 cores, without TLS.
Nothing was mended for the third run's failure, so starved stewards can still make a drain time out.

| run | cores | data | it lived | and ended when |
|---|---|---|---|---|
| before the changes below | 32 | on disk | 1 month, 218 s | a drain was refused, since one survey had missed one node |
| after the first four | 15 | in memory | 4 months, 12 minutes | the stewards collapsed, and a drain reached too few of its nodes |
| after all of them | 15, and 18 from the ninth month | in memory | 10 months, 39 minutes | a drain had no answer in 60 s |
| the same changes | 20 of its own | in memory | **12 months, 1,424 s** | it had passed |

That year held 50 deaths, 60 reboots of a zone, 10 lost disks, a zone's outage, growth to 1,100 nodes and the return of a dead one. No answer for its 160,443 slots was wrong,
and the longest wait was 3.1 s. The test judges its answers only at the end, so the runs that failed had none judged. In the third, other work at times had about half of the cores.

| what cost too much | the change | by itself |
|---|---|---|
| For each version of the map, every node checked all names and addresses, and wrote the file with `fmt`. | It checks them only when members change, and appends the lines. | 6.4 ms and 13,444 allocations became 0.9 ms and 31 (`BenchmarkAVersionOfTheMap`) |
| Every node told three nodes at random of each version: 3,000 new connections. | It tells the same three each time. | not measured |
| A draining node sent each steward ten notices a second, and each began a round. | It sends one for each version, and only the first steward hurries. | not measured |
| One lost message failed a drain of 200 nodes. | It asks three times, and refuses only if two surveys agree. | With the three above, 350 nodes on five cores lived the four months that were played. Two of three runs before had failed in their first month. |
| When a steward fell a second behind, every node that had answered it ended the link and dialled again. | A link on demand waits 3 s, and is dialled again only if somebody needs it. | not measured |
| While a zone rebooted, 800 nodes told each steward so every second. | An unchanged notice is repeated less often in a large cluster. | not measured |

**What remains.** The five stewards are also the nodes that this test sends its callers and its status to, so each has a link to every node. The kernel gives them no more
processor than any other process. In the last minute of the third run, the links that failed were again mostly theirs, and about a third of those failures were handshakes that took over their second.
A pause that grows between the dials of a link on demand is the next thing to try. It was left out since it would also delay the news that a node is back.

**Wrong guess:** *"Some one thing is dear."* In a profile of 350 nodes, maps took 9%, dialling 6% and reading the cluster file 4%. Most of the rest was waking up for heartbeats and calls. Bursts did the harm.

The simulator found one more fault meanwhile. A steward dropped a new node's learners, to give it a dead node's seats, and its plan then gave it none. `node add` took that for done.
A learner is now dropped only if the same plan enrols it again.

## Two stalls, and one that remains

- **An add beside a bare majority** waited, since a live holder's seat is copied from a majority without that holder. The planner now gives the new node the dead node's seats.
- **A removal waited for a further machine** if the only free node had just been granted another seat, which it could not claim. That seat now moves on to its old holder, and the new node takes the dead node's.
  The other way was to let the new holder claim regardless. That would make the group depend on a third machine, where it depends on two already.
- **A new holder that dies after its claim still counts as a lost disk.** It may have voted, and only its disk could say that it has not.

The grant out of turn is now driven by the checker, but only sampled. A complete search had not ended after 4.4 million states.
Two planted mistakes in that step broke no promise of safety in a search of 20 s. So the scenario also requires progress, and the planted bug leaves the step out.

## Wrong guesses

- *"A node that is new and has not started is down like any other."* To add 55 nodes then looked like an outage, which would hold off the healing of a real death. Nodes without seats are no outage to the others.
- *"An add is done when its node has no learner left."* Healing drops the learners of a node that starts late, and the command would have said that it was done.
- *"A steward can ask the members that it knows now."* Its round went by an older map, which had no place for a node that had just joined, and it panicked.
- *"A slow machine shows in how long its neighbours' messages have been in flight."* That named a node which was frozen nine tenths of the time in 2 statuses of 10, and a sound one in 4 of 20. Each node now reports how late its own timer fires.

## A second reading

[The same reading](parking.md#a-second-reading) found five faults here. None changed an answer. Each has a test that failed before.

- **A long reboot cost a drained node its seats just as it returned.** Its first answer ended the maintenance while its store was still opening, and the time that it had been down then counted against five minutes in place of an hour.
- **New nodes hid an outage.** Those that had yet to start counted as up. So with 54 of them added to six, neither a whole zone nor three of the six held healing off.
- **Healing said `moving` while nothing could move,** because the groups had stopped or the learner had failed. So its alert stayed silent. `node apply` waited for such groups without saying why.
- **An upgrade in the middle of a change could leave healing off.** The old map was raised only with the next step, and no step came while the new node stayed away.
- **A spare that was declared lost counted as free,** since it has no neighbour to miss it.

Two more were mended later:

- **A dead spare counted as free** for the same reason. Each steward now asks the free spares ten times in a healing time. To ask in every round would cost 500 questions a second with 100 spares.
- **A learner whose disk was full held a dead node's seats up.** It now makes way if another node or spare can take the seat. A learner that is down still keeps its place for the healing time, since it may only be restarting.

One limit remains. While the map has never changed, healing waits until each group
has a replica in reach that votes or holds a record, since it cannot otherwise tell that the group has formed.
