# Placing groups on nodes

Placement has to balance the load, keep any zone from a majority, and keep a node's neighbours few.

A greedy choice, group by group, can be left with only one zone's nodes for the last groups. So `init` settles each
node's share first, lays the shares end to end, zone by zone, and deals that sequence (the *tape*) out to the groups in
order, going round once for each seat (McNaughton's wrap-around rule for scheduling). All three properties then follow
from lengths, with no search.

That makes nodes share all their groups with the same few others. The alternative is to shuffle each seat's column,
which keeps the balance and the zones. Counted for 200 groups in five equal zones:

| nodes | | most neighbours | sets of three nodes that stop a group | groups that such a set stops, mean |
|---|---|---|---|---|
| 50 | tape | 4 | 0.51% | 20 |
| 50 | shuffled | 40 | 9.4% | 1.1 |
| 250 | tape | 4 | 0.019% | 4 |
| 250 | shuffled | 16 | 0.078% | 1.0 |
| 1,000 | either | 4 | 0.001% | 1 |

The expected number of stopped groups is the same; the tape makes the event 18 times rarer at 50 nodes, and as much
larger.

## Measured

The usual case for shuffling is that a failed node's load, and the copying when it returns, fall on forty nodes and not
four. So the shuffle was built (`3f5167c`), and both ran on 50 virtual machines of two cores, through the Go client.

| | tape | shuffled |
|---|---|---|
| most decisions a second, 12 s | 334,000 | 259,000 |
| frames between nodes for each of them | 0.46 | 1.2 |
| loading 10 million slots | 35 s, with 5,912 timeouts | 44 s, with none |
| at peak: p99 in ms; machines' CPU | 6.5; 20% | 7.4; 24% |
| p99 of a killed node's groups in the next 5 s | 7.6 | 8.9 |
| refilling a wiped node with a million records, at peak | 4.2 s | 5.3 s |

Those are single runs. As 50 processes on one machine, three runs each, the tape loaded 103,000 slots a second (70,000
to 105,000) against 86,000 (85,000 to 89,000), and both refilled 200,000 records in 1.2 s (1.1 to 1.5).

We kept the tape (`d66c316`): it batches better, and any stopped group is an incident for a payments firm.

Repeated on `3629457` and another fifty machines, three runs of each in turn, with 20,480 callers:

| | tape | shuffled |
|---|---|---|
| thousand decisions a second | 599, 601, 615 | 377, 374, 357 |
| frames for each | 0.2 | 1.0 |
| thousand records a second into a wiped node, just after the load | 241, 244, 314 | 221, 263, 233 |

**Wrong guess:** that shuffling recovers faster. The limit is the one node that takes the records in, not the four that
give them.

**What the tape does cost** we had not foreseen. Fifty machines fall into ten sets of five that share all their groups
(*islands*), and an island is as fast as its slower machines: alone, three of them made 43,000, 58,000 and 61,000
decisions a second. Flat out, the callers all end up waiting at the slowest island, which sheds them while the others
have room. Shuffled, every group has a mixture and the slow machines are outvoted. That matters at a hundred times the
peak, and the client has since learnt to keep such an island just full; see [fifty-machines.md](fifty-machines.md).

The placement is written out in the cluster file, so a later release is free to place new clusters differently.

## After changes of members

The planner moves as few replicas as it can, and does not keep the tape's shape. Growing from 5 nodes one at a time:

| nodes | most neighbours (mean) | sets of three that stop a group | loads differ by |
|---|---|---|---|
| 50 | 35 (23) | 6.6% | 0 |
| 250 | 16 (13) | 0.073% | 0 |

So a grown cluster is close to a shuffled one. Neighbours are still bounded by four times a node's replicas, a number
that falls as the cluster grows. To keep the tape would move replicas between old nodes at every change.

**Wrong guess:** that moving single seats from busier to idler nodes always ends within one replica of even. With zones
it does not. In 26 of 300 random changes it ended two apart where a fresh placement is exactly even, since the last step
would take a chain of moves. We left that, and the test allows it: the chain would copy several replicas to shift one.
An audit [did not accept that](auditing.md#tests-that-their-own-authors-had-eased), and the planner now follows such
chains.
