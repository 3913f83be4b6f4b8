# Regrouping

## The problem

A new cluster of fifty nodes holds its 200 groups on [ten sets of five](placement.md). The planner moves as few seats as it can, so each heal left its traces.
On real processes in three zones, three rounds of four kills and returns left release 0.3.0 with 55, 105 and 135 sets. Four random kills then stop some group
in 16% of the cases, in place of 1.4%. Runs are made for each set, so they get shorter as well.

**That is also why a round of kills can fail to heal.** We played 24 rounds on 0.3.0, which reached 197 sets. In six of them three of the dead nodes shared a group.
Those six had not healed after 30 s, and the status said that seats wait for a majority. The other eighteen healed in 8 to 14 s. The round that first showed this left no record of its map, so its cause is inferred.

## The options

The figures are the real planner's, for 50 nodes in three zones. They count sets, and the seats that moved in all.

| | one heal and return | 25 of them | three rounds of four | 45 single adds |
|---|--:|--:|--:|--:|
| 0.3.0 | 36 sets; 44 seats | 183; 1,081 | 141; 549 | 189; 2,222 |
| a node that returns takes the seats that save most links, and plans exchange seats as `apply` does | 19; 45 | 32; 1,190 | 105; 598 | 119; 2,453 |
| regrouping alone | 10; 79 | 10; 1,510 | 10; 861 | 10; 2,790 |
| both | 10; 54 | 15; 1,221 | 10; 817 | 10; 2,807 |

Better plans save copying, but cannot mend what overlapping heals and single adds do. Regrouping can, and also mends a map that an earlier release has scattered. We kept both.
The exchanges saved no copying for adds, so `add` and `remove` go without them, and still move only what they must.

These were argued, and not built:

- **Go to the placement that `init` would print.** It shifts with every node that is added, and ignores the sets that exist.
- **Enrol all learners at once,** as `apply` does. Nobody has asked for these moves, and a disk could need half as much room again.
- **Exchange pairs of seats for as long as that saves links.** It needs no blueprint, but nothing says that it ends within one and a half times a new cluster's sets.

## The design

A *blueprint* is a new cluster's placement, with the nodes of each zone and the groups permuted to match the present one. The moves that lead to it form a graph over the nodes.
A *batch* is a few of its cycles, and of its paths from fuller to emptier nodes, so loads never get less even. A seat stays in its zone where it can, so any subset of the moves keeps the zones apart.

The blueprint is worked out afresh for each batch, and so needs no place in the map. But it is a heuristic, and could change its mind for ever. So a batch is made only if the map after it is nearer to *its* blueprint,
and leaves the planner nothing to do. One that fails this test is doubled, and if the whole fails, regrouping stops. In 3,000 random histories of adds, removals, lists, heals, spares and home rules, it never stopped early.

In the cases of the table a batch gave a node at most 3 seats, and seven batches were enough. Planning all eight for 1,000 nodes and 4,000 groups took 2 s.

## On real processes

The same three rounds of four kills, with a healing time of 10 s, left 10 sets. Five batches moved 59 seats, and all 2,000 decisions read back.

The simulator lowers the threshold in some seeds, and strikes at a claim of a batch. Its clusters are small, so only 2 seeds in 1,500 get that far. So CI also runs 120 seeds with `draws/regrouping.diff`, which begin with a heal among eight nodes. They regrouped 97 times, and broke no promise. A batch is made of the same steps as any other move.
