# Changing the members

This is the first design. [Moving a seat](moving-a-seat.md) says what replaced most of it.

The core already makes it safe for another machine to take a seat over ([fences](fences-instead-of-sealed-epochs.md)),
on one condition. Each handover of a seat has a number, its *term*, and no two machines may get the same one. What was
left was to hand out terms with no master, and to see a change through whatever dies meanwhile.

## Choices

These were settled by argument; only the chosen side was built.

**Each version of the map is a write-once slot**, with a name that no client can spell, and a term is a version. Two
operators at once are then two rivals on a slot: the loser learns the winner's map and looks again at whether it has
anything left to do. The value is the whole cluster file (76 kB at 1,000 nodes) and not the change, so that nodes of two
releases need not plan alike.

**The nodes finish a change, not the command.** If the command drove it, an interrupted one would leave a change half
made until someone noticed. The map records what is in hand (`c>f/3`, `leaving`), and the new holders propose the next
version when all of them vote. The command only repeats one idempotent request.

**The map names the previous holder until then.** Otherwise any replica that restarts would start with the new term in
its epoch, and fence the old holder before the new one had copied anything, or even existed.

**Maps spread by comparing versions**, above all when a node is sent something for a replica that it lacks. That is how
a wiped node with only its first cluster file finds its present seats.

**Names are never used again.** A repeated `remove c` must succeed, a mistyped one must fail, and a very late one must
not hit a new machine called c.

## Where "one change at a time" fails

It deadlocks. Let c be handing over to f, and d and e die. f needs three other seats and has two, and the replacement
of d, which would supply the third, waits for f. So a node that does not answer may be removed in the middle of another
change: its seats have no vote to lose. The same rule cancels the addition of a node that never came.

Cancelling has a trap of its own. The newcomer may have claimed the seat unseen, so the old holder needs a new term, and
with it a catch-up, during which it does not vote. With two others down that would stop a working group. So it keeps
its old replica until there are enough others to catch up from.

Each of these is a story in `internal/node/members_test.go`. Without the previous holder, or without that last
guard, the matching story fails.

## Under load

Five local nodes with 200 groups and 500,000 slots, under `verdict bench peak --duration 20s --read-back` over plain
HTTP, with each change begun 2 s in. One run each, in this order, on a machine that was badly overloaded by other work
(a load average near 150 on 32 cores), so only the comparison with the first row means anything.

| | replicas moved | done after | proposal p99 | longest wait | refused, wrong or lost |
|---|---|---|---|---|---|
| no change | | | 24 ms | 72 ms | 0 |
| add a sixth | 166 | 10.1 s | 29 ms | 78 ms | 0 |
| kill one and replace it | 167 | 9.9 s | 28 ms | 73 ms | 0 |
| remove one | 167 | 4.3 s | 44 ms | 168 ms | 0 |

A removal is quickest and hurts most, presumably because all the others copy at once.

## The records that stay behind

At first a node kept the records of a seat that it had handed over, for ever. The protocol never needs them: the new
holder has copied a quorum behind its fence, and a seat that comes back is caught up afresh. They are a copy of last
resort, though, so they are now deleted only when the stored map gives the node no seat in the group, no seat of it is
moving, and all its holders answer, by that same map, that they vote and are full copies. The replica's header stays and
says that it is behind, and the change log starts afresh, so that no cursor outlives the records that it stood for. A
removed node deletes nothing.

**Wrong guess:** that Pebble would free the space once the deletion was flushed. With half the groups of an idle store
discarded, 329 MiB became 320. It now compacts each range, and 330 became 180. On five machines with 6 million slots, at
the peak, a sixth took its 166 seats in 45 s, and one of the five then discarded its 33 groups within a second. The
longest wait of the whole run was 224 ms.

A *full copy* is a voter whose disk has, in the last 15 s, held all that enough other voters did to make a majority with
it. At first that went by the pages that it had merged, and a test that now and then found a full copy of no records
showed that they might not be flushed yet. For a deletion the copy must now also be
[newer than the question](bugs/frozen-node-passed-for-a-full-copy.md).

## Is a node ready while it takes a seat over?

`/readyz` is `200` once every replica of the node votes. Taken to include a replica that is still copying the records of
its future seat, it would take all the nodes that inherit seats from one removed node out of a load balancer together,
for as long as the copy lasts, although each serves as well as before. Until its claim the seat is still another node's,
so that replica does not count. From the claim on the seat is empty and this node's to fill, so it does; at first it did
not count until the whole change had ended. A node that has no other seats is not ready until it votes in all.

## Groups of three do not grow

Two votes of three and three of five need not overlap, so growing needs a step through four seats or a joint quorum, and
each slot's home depends on the number of seats. That is a new protocol, for a case that founding with five avoids.
`init` and `node add` now say that the size is for ever, and name the way round: export and import.
