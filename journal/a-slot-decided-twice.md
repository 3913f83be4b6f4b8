# A slot decided twice

## The problem

[A fault in catching up](whom-a-catch-up-waits-for.md) let a rival win 69 of 519 decided slots. Twenty seconds later the
nodes still gave different answers, and `verdict status` said "All is well". `Record.Merge` began with "if this record is
decided, keep it", since decided records are equal everywhere. So repair did fetch the other decision, dropped it, moved
its cursor past it and never looked again. That fault is mended, but `accept-loss`, `vouch` and rolled-back machines can
all do the same by design, and the operator has to learn which payments moved twice.

## Options

None was measured: the choice is one of meaning.

| when two decisions meet | why not |
|---|---|
| stop the node | Every replica would stop in turn, and one slot would take 200 groups with it. |
| keep the earlier, or the one that more replicas hold | Callers have acted on both. Only the operator's books say which to undo. |
| a list of conflicts beside the records | It needs its own copying, catch-up and salvage. A record has all three. |
| **keep both in the record** | chosen |

| a settlement is | why not |
|---|---|
| a record that beats all others | It would swallow a third decision that the operator never saw, and two operators who disagree would be the same bug again. |
| decided by Paxos, in a slot of its own | It would rest on the very group that has just decided twice, and every read would have to look there. |
| **a count for each decision, odd while it is withdrawn** | chosen: a causal-length set |

Merging takes each decision's highest count, and the slot has an answer while exactly one stands. That is one rule for
a late replica, a third decision and two settlements that disagree; in the last, none stands. A property test checks that
merging still gives one result in any order, which repair and salvage rely on.

## What it costs

A record and a message each gain one string, which is empty on a correct run and takes no byte on the disk or the wire. So
the disk format is unchanged, but a release from before this one takes a disputed record for damage. The checker's pinned
counts of states did not move. It does not search what happens after a second decision, since it stops at that violation.

The digests needed no change: they hash the whole record, key and value included. The test has 2,500 slots decided
twice, more than a sketch can name, and repair finds them all with no request made. A conflict has a key in an index,
written with its record, so a node counts them at its start without a scan.

On five real nodes with 50,000 slots, we had 69 decided again after `accept-loss`, and then started the node that held
their first decisions. In three runs all 69 were listed 0.4, 0.7 and 1.9 s later, and settling them took under 3 s.
Before this change, the same steps left the nodes disagreeing a minute later, with "All is well".

## What it cannot see

- **A decision that survives only as votes.** We had not thought of this until the test found 2,499 conflicts of 2,500. The
  node had stopped within the 200 ms for which a decision may wait for a flush, and held only its vote. One replica
  cannot tell a vote that was chosen from one that lost. Flushing each decision before the answer would add a flush to
  every proposal, and would still not help where the disks that knew are the lost ones.
- **Decisions that met under an earlier release.** Its cursors have moved past them. `verdict inspect` shows one, and so
  does an export that happens to read both replicas.
- **The time before they meet,** because a replica answers for a decided slot without asking the others. Asking would make
  every read of a decision cost a round trip, and fail in a minority.

## Wrong guesses

- "A conflict is what two different records are." Records also differ in the time at which a retry was first seen. That is
  one proposal, and the merge keeps the earlier time.
- "An export should fail at a conflict." Then no backup could be made just when it is most wanted. It writes a line that
  import refuses.
