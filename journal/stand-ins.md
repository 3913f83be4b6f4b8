# Stand-ins for a slow or absent home

## The problem

Only a slot's home decides it in one round trip, and only its slots travel in runs. With a zone dead, 35 to 41% of the slots took two phases and single messages for as long as that lasted.
With one node sharing its core with three busy loops, the Go client's p99 was five times the healthy one. The aims were twice the healthy p99 for the slow node, 1.2 times for a dead zone after 5 s, and twice at its return.

## Five designs for the rule

| | | |
|---|---|---|
| 1 | The healer takes a node's homes away in the map. | It needs group 0's majority too. Every seat loses its ballot at each change, which was measured as two seconds at 58 ms against 21. |
| 2 | One id of homes that a replica may raise by itself | It needs no map, but every seat still loses its ballot. |
| 3 | Any seat may ask for votes at once, from acceptors that have none. | A later round may find one vote for each of two values, and must ask a proposer whether it has decided. One that has crashed does not know, unless it flushes before it answers. |
| 4 | A count for each seat, with their sum in the ballot | The sum orders ballots, but an acceptor cannot tell from it whose slots have changed hands. |
| 5 | **A count for each seat, and in the ballot the counts of the slot's first two seats** | Each slot has an id of its own, so the rules of `replica/home.go` hold as they are. Other slots keep their ballots. |

Only the fifth was built (`paxos/turns.go`, `replica/standin.go`). An odd count passes a seat over. Counts are merged by their maximum, so two replicas that begin the same turn agree, and a replica that is put back learns them in its catch-up.
A ballot takes 8 more bytes of memory, and 2 or 3 more on the disk once its seat has had a turn. Stored ballots encode as before. A single message with such a ballot writes it out, which takes about 20 bytes more.

The limit was a slot whose first two seats are passed over: it belonged to the third, [until every seat could be a home](a-home-on-every-seat.md). Callers who have lost a region go to the nearest replica, so the slots whose third seat is far away still take two phases.

## When

A detector of failures in each replica would have had to agree with those of the clients and the other nodes, and tell them its result. Instead **homes follow the calls** (`host/standins.go`).
Callers already go to the first seat in the slot's order that they find well, which is the stand-in. So clients of 0.3.0 gain too, and nothing is announced.

- A change needs two calls in three. Without the count against it, one caller in seven who avoided the homes caused 43 turns in 5 s.
- A node with no link to a seat passes it over only once. Without that rule one broken link caused 16 turns in 8 s.
- In an overload only a seat that is down or has stepped aside is passed over. Without that, 2 of 32 simulated overloads did not end in time; with it, none of 64.

That did nothing for the slow node, because **the client never left it**: 96% of the slots still went in runs. Each wait is 10 to 25 ms, the link's own median rises with them, and a probe passes whenever the node has its core.
With 32 clients, each has 60 answers a second from that node, and one of thousands has none. The node itself knows within 100 ms, from how late it wakes. So it **steps aside**, and tells nodes and clients (`host/aside.go`).
The same notice keeps callers from a node that has just returned, until its filters are loaded and it has copied what it missed.

## What it gained

The load is `switch` through the Go client, with mutual TLS, data in memory and 1 ms a flush, on one machine of 32 cores. The three scenes ran side by side, each node in a network namespace of its own.
`switch-busy-core` and `switch-zone-down` are like the first and the last. Each cell is the proposals' p99 in ms, in three runs in turn; the machine was disturbed in the first. No answer was wrong or missed.

| | before | with stand-ins |
|---|---|---|
| **five nodes, 10,000 slots a second:** healthy | 27, 9.9, 8.4 | 15, 11, 9.1 |
| one shares its core: the first 3 s | 47, 38, 36 | 14, 12, 10 |
| the next 6 s | 121, 47, 59 | 18, 8.2, 9.8 |
| **fifteen nodes on nine cores, 15,000:** healthy | 18, 12, 11 | 13, 11, 11 |
| a zone has been dead for 5 to 9 s | 19, 12, 13 | 13, 9.0, 7.6 |
| the first 3 s after its restart | 86, 43, 37 | 32, 28, 28 |
| **five nodes, 8,000:** healthy | 13, 6.1, 5.1 | 11, 4.9, 5.1 |
| two have been dead for 5 to 9 s | 22, 11, 15 | 12, 8.7, 7.9 |
| the first 3 s after their restart | 71, 31, 29 | 16, 19, 16 |

Beside a dead zone 98 or 99% of the slots go in runs, where 59 to 66% did. The survivors' processor time for a decision hardly fell, by about 2%: at these rates a run has few slots. Capacity beside a dead node was not measured.

**Two aims were missed.** With two of five dead, the p99 is 1.5 to 1.8 times the healthy one, though the median is within a tenth. Probably that is because each decision waits for the slowest of three, on cores that are 85% busy.
And a return costs 2.5 times the healthy p99 with fifteen nodes, and up to 3.9 with five, for about 3 s. The nodes that return then copy 9 s of decisions from those busy cores, and renew their incarnations in every group.
It was 35 to 43 ms and 30 to 39 before that copying was paced. A profile of a survivor had shown a quarter of its time in the loop that compares groups, which news kept waking. That loop now pauses whenever the node has callers and all its replicas vote, for at most a quarter of a second in each pass. Without that bound a pass over 10,000 groups took 12.5 s.

## How it is checked

`verdict check --stand-ins N` lets the seats that could become the home begin turns at any moment. These are complete, with two proposers, `--reticent --prompt --no-joins`:

| replicas | turns | with | processor, s |
|--:|--:|---|--:|
| 3 | 2 | a retry | 3 |
| 3 | 1 | runs; a repair; an emptied disk | 0.2; 0.5; 15 |
| 3 | 2 | a stand-in's own stand-in (`--home-away`) | 17 |
| 3 | 1 | a crash; a move; a change of home rules, all in the whole ladder only | 33; 21; 24 |
| 5 | 3 | | 25 |

Three proposers with two turns had not ended in 30 minutes of processor, nor a crash with writes that wait for a flush in 10. Both are sampled. The plain ladder has grown by about 110 s of its 1,440.
Twelve planted bugs are found. They were written with the rule. Samples of 40,000 runs missed four of them, and one needs three turns at five replicas, so those rungs are proofs.

A second reader wrote seven more, and the plain ladder's rungs for stand-ins found five, two of them as broken lemmas. Both misses were in the order of ballots: the turn before the homes' id, and only a turn's first count.
Such a bug takes three rounds to break a promise. A lemma now compares the two orders, and two more sampled rungs break it with those bugs, for about 14 s.

In a third of the simulator's seeds the nodes step aside in turn, and any call may begin a turn. In one seed of 1,500, with pages of two entries and starved links, a learner never outran the change log: see [the eased tests](eased-tests.md#the-simulators-slow-nodes-and-a-late-disproof).

## Wrong guesses

- *"A turn is a promise like any other, so all messages wait for its flush."* A node whose disk hangs is passed over at once, heard of that, and served no more records. A move beside it never ended, which
  `TestANewHolderThatCannotReachTheOldHolderDoesNotCountAHungDiskTowardsItsClaim` showed. Messages now show only flushed turns, and a catch-up ends whatever its sources show.
- *"A node without callers may copy flat out."* One that has stepped aside has none, but its sources do.
- *"A budget bounds the model's turns."* The proof by cases first closes each node's states without budgets, and the counts rose for ever. A node now stops once it knows of enough turns.
