# Fences instead of sealed epochs

[docs/concepts.md](../docs/concepts.md#disks-that-forget) explains *seat*, *incarnation*, *epoch* and *fence*. Here a *page* is
one batch of the records that a replica copies from another, a *pull* asks for one, and a *blank* is a replica that has
never joined its group.

## The problem

A replica that has lost its disk, or got an old one back, must do two things before it votes: copy what it may have
promised, and stop the replies of its old incarnation from counting. The second is easy to miss.
`internal/core/replica/testdata/a_forgotten_vote_does_not_count` is the race: c's vote is in flight when c forgets, c
copies from three replicas that have not voted yet, and then two different values each have three votes.

A replaced machine has the same problem, with the difference that its old incarnation may still be running.

## Options

**A. Sealed epochs**, the original plan. The next epoch of a group is itself a write-once question. Members seal the old
epoch, the newcomer takes a last copy from each after its seal, and any member can finish an abandoned seal.
It was not built. Counted on paper it needs a second Paxos instance, a seal, a rule for finishing another's seal and a
rule for who votes on the epoch. Worse, **the group stops deciding between the seal and the new epoch**, for several
flushes and round trips, and longer if the newcomer dies just then. A node holds 200 replicas, so every return of a
disk would show in the tail, which is the one number that Verdict is judged by.

**B. A vector of incarnations, merged by maximum** (the crash vectors of Michael et al., DISC 2017). Every message carries the
greatest incarnation known in each seat. A reply counts only while its sender's incarnation is the greatest known. Nothing is agreed
and nothing is sealed.

B was chosen. The argument is five lines (top of `fence.go`), the group never pauses, and it costs about 55 bytes a
message.

## What was added to the published scheme

- **An incarnation is (term, holder, count, boot).** Seats are the acceptors, and machines only hold them, so a change of
  members is just a new incarnation with another holder. The term is the version of the cluster map and is compared first.
  Without it a replaced machine could reboot, claim a higher count and win its seat back, with none of its successor's
  votes.
- **A random boot id, not a boot count.** A count is on the disk, and is rolled back with it. The id also makes a claim
  unique, so that a claim takes one round trip rather than two, and it keeps ballots and queries from being reused.
- **A copied vote needs no flag.** The plan had copied votes marked so that they would not count as chosen. Here nothing
  is ever chosen by counting records, only by counting replies to an accept, so records form a lattice with a plain
  `Merge`. Catching up and background repair then are one mechanism, and equal replicas have equal digests.
- **The change log is outside the core.** Sequence numbers in a replica's state would multiply the checker's search by
  the number of ways to split writes into flushes. The core sees an opaque cursor with a contract (`Disk.Changes`).

## What it costs

- A group's number of seats is fixed. A cluster founded on three or four nodes keeps groups of three however it grows.
- From a newcomer's claim to the end of its last copy, the seat is empty. Three seats claimed at once would leave nobody
  to copy from, so a map version moves at most one seat of a group, and a newcomer copies the bulk before it claims.

## A group that formed twice

A group forms when every seat says that it has never joined. So that a founder who never came could be replaced, a
seat's new holder could say that for the seat. But it knows nothing of what the old holder did. With every other disk
emptied during a handover, it and the blanks founded the group anew, while the old holder still had every decision. The
checker found it by sampling beyond its usual budget (`--disk-losses 2 --move` at three replicas). We first filed it
under "all disks emptied, which cannot be detected", and that was wrong: one disk was whole, and the map showed that the
seat had a past. On real nodes a rival then won a decided slot in half a second.

Now no group forms once a seat has changed hands (2b9fe4e). Asking the old holder would have kept the convenience, but
it is usually dead, and then nothing can be known. The price is that replacing a founder who never started takes
`accept-loss`.

## Wrong guesses, caught on paper

- *"A group may form as soon as every other seat has said that it is blank."* Not if those pages are of different
  epochs: b and c say blank to a, then form the group with r and choose a value, r is wiped and says blank too, and a
  founds a second history with r's new incarnation. All pages must be of one epoch.
- *"A blank that finds three current replicas can just copy from them."* A blank keeps its incarnation across restarts, so that
  the founders know it. Rolled back to before its first vote, it would rejoin with no fence. Catching up now requires an
  incarnation claimed by this very process.
- *"A page can be built whenever it is asked for."* It is read from the disk, so it may lack a vote that is still staged
  and whose reply bears the old epoch. A pull now waits for the flush of the epoch that it brought.

## A wrong guess that reached the code

*"A restarted voter may claim an incarnation like anyone else, and go on voting meanwhile."* It did so to regain the right to
skip phase one for its own slots ([the home ballot](one-flush.md)). The five-line argument quietly assumes that a new
claim is greater than every incarnation that has voted, which holds only if a majority had flushed each of those. No other
replica had yet stored this one. If the disk was then lost, the next claim could be lower, the old vote was not struck
out, and two proposals won (`testdata/a_restart_does_not_outrank_the_fence`).

An audit found it by reading. No search had: it takes five replicas, a crash, a renewal and a lost disk, and three
million random schedules of just that scenario miss it too. So `incarnations_test.go` tests the assumption itself rather than
its consequence, and fails on the old code within milliseconds.

| repair | why not, or why |
|---|---|
| Stop voting until a majority has the claim | Every restart would be followed by a second outage, and `/readyz` would flap. |
| Count only replies of one epoch | Unsafe still: the third voter learns the old incarnation and votes again, and the new incarnation is none the wiser. |
| Claim again after hearing from a majority, two counts up | One more pass in every catch-up, and in every search of one. |
| **Renew by the least step**: same count, boot plus one | Chosen. Whatever fences an incarnation fences its renewals, and no format changes. |

`verdict node vouch` had the same hole, since a rebooted replica claims at its start. It now takes effect once a
majority has that claim.
