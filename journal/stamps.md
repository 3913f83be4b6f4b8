# Stamps: survivors disprove a disk that was put back

**The problem.** The known issues said that no protocol could mend a majority that is put back block for block, a minority that is put back to before a move, or a
snapshot of memory. An audit of 0.3.0 took the snapshots 15 s before the other two nodes went down, and each case gave 20 second winners of 20. The argument
had assumed that no survivor saw anything after the snapshot, and the tests had arranged just that.

## Options

| option | outcome |
|---|---|
| Return each group's copy cursor in its pages (26 lines, tried) | It refused the first two cases. A cursor moves only when its group changes, it counts only after a reboot, and votes can come before the first page. |
| One stamp of the store's lineage and flush count in each hello (not built) | A resumed process keeps its lineage, and passes any count. A hello comes before a slow store opens. The ancestry forgets after 64 starts, and an unknown lineage may be a later branch or an emptied disk. |
| Third nodes pass stamps on (not built) | A third node cannot tell a late greeting from an old disk, so it would have to ask the owner, for every pair, before each quorum. |
| **A number for each peer, which moves only when that peer has the last** | Chosen. A disk that was put back cannot outrun a witness that it has not met, so no history is needed. The rules are in [stamps.go](../internal/core/stamps/stamps.go). |

Only the owner of a disk condemns it, from a comparison with what it has synced. A witness only drops messages, so a late greeting costs a message at most.
The greeting travels in the first frame of each connection and whenever it changes, and not in the hello, since a store may open or reopen after its links.
A disproved node opens its store again as behind, which the checker already covered. It first drops all that it has queued, because a resumed home may have used its ballot twice.

Stamps move on an idle node too. Otherwise a snapshot of an idle cluster could not be disproved, though much was decided after the witnesses had left.
The book goes with an ordinary flush once a second, and by itself only after a second without one. A proposal pays for no further flush, and for no further bytes but one greeting a second.
`BenchmarkDecision` took 70 to 86 µs before and 72 to 83 after, in four alternating runs each, with medians of 74 and 78 and the same 8 allocations. That cannot show a difference of a few percent.
Over 30 idle seconds, one node of five made 5.4 writes and 3.3 flushes a second on its ext4 device, where 0.3.0 made 3.5 and 2.4. Both used 0.6% of a core.

## Wrong guesses

- **That it is enough to compare on each link.** The node that is disproved first catches up from those that have yet to meet a witness, and then votes with the witnesses.
  The checker finds that in seconds at five replicas. Hence [introductions.go](../internal/core/replica/introductions.go). Its first version covered only rebooted sources, and remembered a meeting for the life of
  a process. A snapshot of memory says that it is current and remembers old meetings, so a meeting now counts only in the epoch that holds the copier's claim.
- **That a number is enough.** A snapshot of memory may already have the receipt for its last stamp, and gives the next number a second time. Hence the nonce.
- **That the stamps could be checked along with everything else.** Three saves and a crash beside one proposal had not ended in a minute. Alone, four take 3 s of processor.
  A majority of five that may go back at any time had not ended in 16 minutes, even with only one node catching up. From just after they went back it takes 53 s, now that a disk which is behind notes no meetings.
- **That knowing more costs nothing.** Two machines that are put back, beside a third that runs on a copy, used to catch up, because nobody knew of the first two. They are now three that are behind, and need a recovery.
  Beside a reboot they need a vouch. The simulator showed that in seed 69. It also showed a node that had caught up after a rollback, and was disproved later by the only witness. That node only catches up again.
- **That three disks of a peer are enough to remember.** Each attempt to start a snapshot takes a new id. The same snapshots of a majority were refused three times, and the fourth time gave 20 second winners of 20.
  A peer now also keeps the three disks that have given the most stamps, and eight attempts were all refused. Giving no stamps while behind would not do, since a node may catch up in some of its groups.
- **That a cut between two sources only delays a catch-up.** It stopped five nodes after a loss of power, and three after one reboot, where 0.3.0 was ready in 0.4 s.
  Counting one of two strangers would have mended only the five. [Introductions are now relayed](../internal/node/host/relay.go), which the core cannot tell from a slow link, and both are ready in 0.4 s again.
- **That every seat which was copied can be met.** One that was declared lost may have gone since, and nobody is to wait for it.
- **That the gate covers exports.** Their attestations do pass it, but the node that gathers them may hold no stamp of the sender. With one of five put back and cut off from its two witnesses, a listing
  at a sixth node had 0 of 16 decisions, and a feed skipped them. A replica now [calls the roll](../internal/node/host/rollcall.go) for each question, which costs a round trip; we did not measure that.
  Stamps inside the attestation would cost none, but the gatherer cannot tell an early attestation from an old disk. Trusting the links' state would let a resumed process attest until they time out.
  The attestations of a seal have a roll call too, for a snapshot from within that seal. The model does not put a disk back beside a seal.
- **That a move adds nothing, unless two seats move and a majority is put back.** One of each was enough for a stale read in 18 steps, and one random run in some 10,000 found it. The new holder has no stamp of the former one, copies
  it before a witness reaches it, and then counts that disk under its own name. It now inherits only once the former holder has met a majority, for which a retired replica introduces itself.
  The scenario with `--trusted` is then proved in 82 s of processor time, which is too much for the ladder, so that samples it.
  We first meant to count any message as a meeting, but an emptied disk would then have stood in for a witness.
  To have it meet every source, as other disks must, would be stricter. But the meetings would have to be stored and passed on, and a former holder that died just after it was inherited would hold up a move that ends today.
  The first version never inherited a disk that had filled after the claim, since a full node dropped every page. It now takes the answers to its introductions, which hold no records.

## What remains

- A snapshot from the last three seconds or so before the witnesses left, from after that, or from before the upgrade to 0.4.0 together with the old program: [what no node can tell](what-no-node-can-tell.md).
- Machines that are put back with their memory, their rollback counters or `--trust-disk` vote with each other, and with nodes that hold no proof, until a witness reaches them.
  Such a node may even count them beside a witness, so the model refuses the scenarios that have one.
- A former holder is inherited once it has met a majority of whole disks. If none of those holds proof, as when they were put back with it or are new holders themselves, a witness that
  meets it later cannot take the inheritance back. A former holder of 0.3.0 names no strangers, and is inherited at once.
- Release 0.3.0 relays nothing, so during an upgrade a cut between two sources, or between a former holder and one of them, can still hold a catch-up up.
- A disk's stamps are dropped after three later disks, if three others of that node have given more.
