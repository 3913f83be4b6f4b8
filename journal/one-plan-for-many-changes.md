# One plan for many changes

## The problem

Going from 5 nodes to 200 took 585 commands. Growing from 5 to 15, one node at a time, moved 830 seats where 665 would do.
And the planner fed the idlest node from the busiest, a seat at a time, with neighbours only as a tie-break. A node sends one frame to each neighbour, so more neighbours mean smaller batches.

## What replaced it

The planner first gives each node a quota, and rounds in favour of the nodes that hold a seat already. It then moves seats only from over a quota to under one:
first whole groups, then four seats of a group, and so on. The nodes that took the last group take the next one too.

The other way was to lay out a new cluster, and match its places to the nodes. That batches perfectly, but a sixth node would shift every share. It was not built.

With 200 groups, as seats moved over the seats that nodes gained, and a node's neighbours on average beside those in a new cluster:

| nodes | no zones | three zones | five zones | from three zones to five |
|---|---|---|---|---|
| 5 to 203 | 1.00; 4.3 for 4.4 | 1.00; 4.3 for 4.4 | 1.00; 4.2 for 4.2 | 1.00; 4.9 for 4.7 |
| 30 to 60 | 1.00; 4.0 for 7.9 | 1.00; 4.0 for 7.6 | 1.00; 4.0 for 4.0 | 1.12; 10.2 for 6.0 |
| 9 to 10 | 1.00; 9.0 for 4.0 | 1.06; 8.6 for 4.0 | 1.00; 4.0 for 4.0 | 1.00; 9.0 for 4.0 |
| 15 to 16 | 1.00; 7.6 for 8.0 | 1.20; 7.0 for 8.0 | 1.00; 5.2 for 5.2 | 1.20; 7.0 for 8.0 |
| 30 to 29 | 1.09; 11.2 for 8.0 | 1.18; 10.4 for 8.0 | 1.00; 5.2 for 5.2 | |
| 200 to 50 | 1.01; 11.0 for 4.0 | 1.00; 9.9 for 4.0 | 1.00; 4.0 for 4.0 | |

So a cluster that shrinks, or grows by one node, can have over twice the neighbours of a new one. The worst seen was 21 for 6.2, from 1,000 nodes in three zones to 2,000 in five, with 10,000 groups.
A plan from 5 nodes to 2,000 with 10,000 groups takes 0.3 to 0.5 s, and the slowest seen 2 s.

A slot holds 64 KiB, and that plan has 50,000 steps. So new nodes first join as spares, some hundreds in each version, and the learners follow once all are members.

## Exchanges

The table above is without this step. A list's plan now ends with a local search (`topology/gather.go`). Two nodes exchange a seat each, which changes no load,
if that lowers the sum of the square roots of the groups that each pair of nodes shares. With 200 groups, as neighbours and seats moved over the least:

| nodes | before | no further moves | further moves are free | **each costs 0.3** | new cluster |
|---|---|---|---|---|---|
| 5 to 50 in eight uneven steps, three zones | 9.9; 1.00 | 8.5; 1.00 | 7.2; 1.09 | 8.0; 1.02 | 4.0 |
| the same, from three zones to five | 12.2; 1.01 | 11.0; 1.01 | 9.4; 1.07 | 9.1; 1.04 | 6.9 |
| 30 to 60, from three zones to five | 10.4; 1.12 | 8.2; 1.12 | 8.1; 1.13 | 8.2; 1.13 | 6.0 |
| 64 to 100, five zones | 5.0; 1.00 | 4.8; 1.00 | 4.5; 1.01 | 4.3; 1.01 | 4.0 |
| 47 to 50, no zones | 11.6; 1.00 | 11.0; 1.00 | 11.0; 1.20 | 10.4; 1.18 | 4.0 |
| 60 to 50, three zones | 13.4; 1.02 | 12.8; 1.02 | 11.9; 1.11 | 11.2; 1.19 | 4.0 |

The two middle columns are of a first version, which weighed the two halves of an exchange apart. A fourth root did no better than the square root.
From 1,000 nodes in three zones to 2,000 in five, with 10,000 groups, it gives 12.4 neighbours, and the slowest plan took 2.7 s on a busy machine.

So the gain is a tenth to a quarter, and the gap to a new cluster stays. Much of that gap is luck: a new cluster has 4 neighbours only if its shares line up, and
otherwise nearly 8, as with 47 nodes. Three more nodes must then take a seat or two from every one of the 47, and the few moves allowed cannot undo the old overlaps.

## Wrong guesses

- *"With quotas no seat moves in vain."* One node more or fewer, in three zones, moved 1.2 to 1.6 times the least. A new node cannot enter a group in which its zone has two seats, so it takes a third node's seat, and that node one of the busy node's.
  A list now spends at most a fifth on that. Later plans then had to leave a slight unevenness alone, or they would have made the remaining moves after all.
- *"Each seat can compare all the nodes that lack one."* The table above had not reached 2,000 nodes after two minutes. It now compares the last team, the neighbours, and at most 80 others.
- *"A zone must have room even if no move out of it has ended."* That also forbade moves within a crowded zone, and gave 9.9 neighbours for 4.5 when three zones became five.
- *"The command can repeat its request until it is done, as `node add` does."* Each repeat would remove any node that somebody had added meanwhile. It sends the list once, with the last id that it has seen.
