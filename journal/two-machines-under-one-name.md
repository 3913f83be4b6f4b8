# Two machines under one name

## The problem

A node is stopped, and a spare machine runs under its name, on an empty or a copied disk. The spare votes. Later the first machine returns.
Its disk is whole and its own counters vouch for it, so only the other replicas' epochs show that it lacks the spare's votes.
Four scripts on real processes gave slots a second winner, with default settings:

| case | cause |
|---|---|
| The first machine has rebooted | It claimed an incarnation as it started. That had the spare's count, and replaced the spare's whenever its random boot id was greater. |
| The first machine was a new holder that had inherited, and not yet voted | The same, at every restart. |
| The seat has left the node and come back | The first machine heard of a later term and retired. Its pages still said "current", and came from the node that the epoch named. |
| Two machines are put back, and the third voter's directory is copied | A copy says that it is behind, and a catch-up did without any source that said so. |

The fence's argument asked only that a claim be greater than all that have voted. It never asked what the greater claim erases.
Neither the checker nor the simulator could give a node a second machine, so neither could have found these.

## Options

**A. Claim only after hearing the others.** A trial patch of this made the four scripts pass, and changed eight stories. It adds a pass to every reboot's catch-up. It also leaves a hole, found on paper:
a machine hears the others, flushes its claim and dies before it is sent. The spare claims the same count with a lesser boot id, and votes.
The first machine returns with the greater claim already on its disk. A new holder's first claim has the same hole.

**B. Keep the runner-up.** Each replica stores the two greatest claims of each seat. Not built: it needs new fields in headers and pages, a way to tell
a machine's own repeated claims from a rival's, and all that again for each of the two former terms that an heir looks at.

**C. A disk that is behind claims two counts up.** Not built: two machines of one new holder are alike, so no order can prefer the right one.

**D. Equal counts tie.** Chosen. A replica that meets a second, greater claim of one count stores an incarnation that nobody holds, which fences both claims.
A disk that still counts for its seat claims only one count past the last that a catch-up has confirmed. So the first machine can tie with its spare, and never pass it.
The argument is at the top of `fence.go`. No format changes, and a plain reboot takes no more messages than before, since a disk that has just been voting is confirmed already.

What D costs:

- A second reboot during a catch-up, a new holder's restart, and the first reboot of converted data that has not claimed since, each take one more short pass.
- An empty disk always claims twice in a seat that is still at its first count. It did so half of the time.
- Boot ids have 56 bits in place of 63, to leave room for the tie above them. Two claims within 2^20 of each other pass for a claim and its renewal: one pair in 2^35.

## The other rules

- **A later incarnation of the replica's own node makes it behind, in any term.** The trial patch edited only the page, while the node still held the seat. An heir of a yet later term would
  have inherited the wrong machine's disk.
- **A catch-up does without only a disk that has never joined.** To wait for every seat, as the trial patch did, would hold up four rebooted nodes while an empty fifth is being filled.
- **An heir that is behind still has to copy the old holder** before a catch-up that needs every seat ends. The checker shows the lost decision at five replicas.
- **A vouch counts no lost disk towards its majority,** since that disk may have forgotten the spare's claim.
- **`takeBack` may claim at once.** Its claim begins a term, and the former term's last claims tie in `Succession.Former` in the same way.
- **The core is told which seats are unfit for a first claim.** The node used to edit a page before the core saw it.

## Two machines at once

The rules above make that safe. But each machine's dial replaces the other's connection, and they took the seats from each other every second or two, for as long as both ran.
Each row is one run of five processes with 200 groups, and a sixth under the first's name for 25 s.

| option | while both run | ready after the sixth is killed |
|---|---|--:|
| Nothing | The seats change hands throughout | 0.02 s |
| A displaced replica is silent for a time that doubles | Each machine has some of the groups | 64 s |
| **A displaced node drops its links and waits to be dialled** | One machine has every seat within 5 s, and keeps them | 0.02 s |

Yielding comes too late when a majority has second machines. Three nodes were moved, one at a time, and later their old machines ran for 5 s beside the new ones.
Each took its successor's links, heard that it was behind, and claimed. So three of five were behind at once, and the cluster refused until a recovery, though no disk had lost anything.
Now a hello names its process, and a node refuses a neighbour's second process while the link to the first works. In the same case all five are then ready as soon as the old machines have stopped.
The cost falls on a node that restarts without having closed its connections: it is refused until the old link fails, at most 1.5 s after the old process ended.

## Wrong guesses

- *"The duel is between replicas."* It is between connections, so a back-off in the replica only made the recovery slow.
- *"A machine that has yielded may dial nobody for as long as it has no link."* The table's last row was measured so. Three nodes that were each moved with a short overlap then never found each other
  again after an outage. Now being dialled ends a yield, and so does a time that doubles from 4 s.
- *"Any two claims of one count can tie."* Earlier releases let an empty disk vote in the count of the disk that it replaced. A node that was away through three such replacements would have
  brought back three old claims, and made a majority behind. Their boot ids are nearly all above the tie's, so they keep their old order.

## Showing that the searches can fail

On the code before the fix, sampling at three replicas found the hidden claim after 40,378 runs, and the new holder's after 40,406. The retired replica, planted again, was not found in 400,000 runs
with a whole change of members. With `--spared --reseated`, which starts after the spare has caught up, it took 2,207. Each rule but the doubt of a term that began without the disk has a [planted bug](../internal/lab/plant/bugs/README.md).
