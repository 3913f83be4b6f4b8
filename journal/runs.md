# A run of slots as the unit of work

This entry is a design. Nothing in it is built yet, and its budgets are estimates.

## The problem

Flat out, a decision costs five nodes 51 µs, against a floor of about 10. Each slot has its own message, step, timer, reply, mark and two
log records at each node. This is a profile of 0.3.0 under `verdict bench flat-random --go-client --tls`, with five nodes on three shared cores. Its shares are scaled to 51 µs.

| | % | µs a decision |
|---|--:|--:|
| receiving Accept, Accepted and Mark, with their prefetching and the tables' filters | 33 | 16.8 |
| beginning the round at the home | 8 | 3.9 |
| encoding and applying commits, and releasing their votes | 16 | 8.2 |
| the log's write and sync | 3 | 1.6 |
| checkpoints; digests; scrubbing and comparing | 9; 6; 3 | 9.3 |
| sockets and TLS | 7 | 3.6 |
| the client's stream, the gate, calls, and the runtime | 15 | 7.6 |

The first three rows are the protocol's path: 29 µs, or 5 at a follower and 9 at the home. No function has over 8%. A `Message` takes 440 bytes, a `Write` 352
and a `Record` 168, and each is built, compared and copied several times for every slot. A mark reads its vote back from the store and decodes it, only to encode it again.

With 200 groups, a run of 100 slots has half a slot for each group. So nothing can be shared within a group, and each slot must become cheap by itself.

## The rule

**A run does just what its slots' single messages would.** There are three new messages, and each is a set of today's:

| message | holds | stands for |
|---|---|---|
| run | an id; for each slot its group, the stamp of the home's epoch, its name, the home ballot and the proposal | an Accept for each slot |
| votes | the id, and one bit for each slot | an Accepted for each bit, in the epoch that the slot's stamp names |
| marks | the same | a Mark for each bit |

A run holds the new slots of one home, from all groups that have the same five nodes. Its id is the home's boot id and a count.

A replica keeps a slot *in its run* only in the plainest case. The replica votes, no header or marker waits for a flush, its epoch has the slot's stamp, no seal, floor or newer homes forbid the
ballot, it has no record of the slot, and no request waits for it. It then keeps a few bytes: where the slot is in the run, whether it is a vote or a decision, how much of that is flushed, and at the home the seats
that have voted. It decodes nothing and allocates nothing.

Any other slot is an **exception**. The receiver makes the single message that the slot stands for, and handles it as today. The slot's bit is then missing from the votes, and its reply is a single message too.

One function takes a slot **out of its run**, and leaves precisely the state that single messages would have left: a write in the waiting or flushing batch, the vote that waits for it, and at the home a question with its round.
Whatever would change the slot calls that function first. So do a change of epoch, of header or of markers, for all slots. That keeps every other rule of the core as it is:

| | how it sees a vote that is in a run |
|---|---|
| `record` | It makes the record from the run's bytes. |
| the flush gate | The vote is part of the replica's batch, and `EndFlush` releases its bit. A replica that is stopped before then releases none. |
| fences and epochs | No slot stays in a run across a change of epoch. Bits that come later become single votes of the old epoch, which are struck out or counted as today. |
| the homes' promise, the floor, seals | They are checked when the vote is cast. Raising one takes all slots out, and their votes go to the disk no later than it does. |
| pages, digests, the change log, the feed, exports, checkpoints | They read the store, which holds the same records and changes as after single messages. |
| rivals, reads, timeouts, cancellations | The slot leaves its run, and goes on in the same ballot with the votes that it has. |

Bits were chosen over a list of exceptions. Groups flush apart, and may stop or change epoch apart, so "all but these" would have to wait for every group and know about each. A bit that is set is one message that the core has released.

## Three designs

1. **Runs on the wire only.** The receiver turns each slot into today's message. That saves the codec and some bytes, which are under a tenth of the profile.
2. **A few bytes for each slot in its group's replica,** as above. The store keeps its tables of recent records by group.
3. **One index for the whole node.** A vote stays in the run's bytes until a checkpoint, a mark sets one flag, and no group is visited.

A mock of a follower's bookkeeping compared the last two. It had 200 groups, runs of 100 slots of 130 bytes, five runs to a flush, and no filters, disk or prefetching. Each cell has two runs.

| ns a slot, with so much other memory touched between steps | none | 256 KiB | 1 MiB |
|---|--:|--:|--:|
| 2, by group | 452, 522 | 595, 746 | 930, 1,030 |
| 3, one index | 145, 157 | 165, 169 | 221, 239 |

So the third could save a further 1.5 to 4 µs a decision, less what prefetching gains for the second, and less its own locking, which the mock lacks. Its price is high. A vote would be durable without being in its group's change log.
Pages, summaries, scans, bookmarks, shipments, erasures and checkpoints would each have to find it, and each of those is [trusted code](../docs/architecture.md#what-is-trusted) that the checker does not run. Every single
message would need a lock of the whole node, to ask the index. **The second is chosen,** since it gets most of the gain with one rule that the checker can drive. The store may later apply commits to its groups lazily, behind the same interface.

## The budget

| ns a slot | follower | home | today, follower |
|---|--:|--:|--:|
| reading the run, or making it | 60 | 150 | |
| the replica's check and vote | 120 | 250 | |
| the recent records and the filters say that the slot is new | 350 | 350 | |
| counting votes, and answering | | 350 | |
| the mark | 60 | | |
| both flushes at the replica | 110 | 110 | |
| encoding and applying both writes | 400 | 400 | |
| **the protocol's path** | **1,100** | **1,600** | 5,000 |

That is 6 µs in place of 29. Fewer bytes and less garbage should save 3 more, which gives 25. Checkpoints and digests are then the largest part.

## The log

A vote is logged from the run's bytes, as today's `OpNew`. A decision is still logged whole, because [a salvage must find it when its vote is damaged](bug-salvage-of-a-damaged-vote.md), and that was measured to cost 2% at most.
In memory it shares the vote's bytes. So runs need no new format and no migration, and a log does not show whether a slot came in a run.
A format 7 with one record for a run and one for its marks is worth having only with the third design. Its marks would have to repeat the run, or rest on it for two seconds at most, as large decisions do.

## Timers and flow

A run has one timer, at its home, and its slots have none. Nothing is sent again while the connections hold. When one breaks, when the group cannot decide, or after `Patience`, the slots that are still open leave the run and are retried as today.
A run has at most 256 slots and 32 KiB, and no large value. Both ends forget it when all its slots are decided, or after the deadline of a call. Marks for a run that a node never got are lost, and copying brings those decisions.

The open runs of a home are its open work, and the time from a run to a node's votes is that node's delay. Flow control can bound the first and measure the second. Votes are not cumulative, so no message depends on an earlier one.

## A cluster with nodes of 0.3.0

A node says in its hello that it reads runs. A home uses a run only if every other holder that is up has said so, and has shown the home's epoch. Otherwise its slots take today's path.
Since a run is only a set of today's messages, the two may be mixed freely, and the protocol's number stays.

## What can follow

- **Reads of undecided slots.** A run of names stands for a Query each, and bits for NoVote. An acceptor keeps nothing and flushes nothing. The run's id takes the place of the query's, and a read that meets a vote leaves the run.
- **A stand-in for an absent or slow home.** A change of homes is already one phase one for all slots (`replica/home.go`). An assignment that passes over a seat gives each of its slots to the next seat in the slot's order, who uses a
  home ballot after one catch-up. A run bears its ballots in full, so it needs no change. What is missing is an id of homes that a replica may raise by itself, between two versions of the map, and a way to keep the other homes' ballots meanwhile.
- **Runs that stay open** until the outbox sends, so that calls from many quiet connections share one.

## What can be deleted

The single messages stay, since exceptions and rivals need them. What made them fast can go: the prefetching of questions, open slots and writes (`host/warm.go`, `Replica.Memory`, `byslot.Memory`),
and the list of homes' rounds as a structure tuned for every slot. Once no node of 0.3.0 is left, the votes that are noted beside their writes (`replica/held.go`) can be ordinary held messages.

## How it will be checked

1. A test plays random histories on two clusters of several groups, one with runs and one with the single messages that those stand for, and compares replicas, disks and output.
2. The model gets three slots of one home, proposals in runs, and a slot of another group in the same run. Its lemmas read a run as its single messages.
3. The simulator and the fault runs drive the host's part.

## A first build

The commits from `ba1c4c78` to `d2b3b911` build this design, and their copy of this entry has each step's gain. They are in the history, and not yet in the tree, since nobody else has read them.
Flat out they decided 130,000 to 151,000 a second, where 0.3.0 decided 93,000 to 104,000, in three runs in turn.
