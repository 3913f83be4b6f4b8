# Offline recovery

**Problem.** When most disks of a group are lost, somebody must decide to go on with what is left. The online `accept-loss` did that
node by node, beside running nodes and moving seats. It had 31 bugs, a clock in its safety argument, and cost the group its home
ballot for ever. It also kept the cluster's id, so a pinned caller could be told two winners. [It was deleted](deleting-online-recovery.md).

**Decision.** `verdict recover` works on stopped disks, and gives the cluster a new id. Nothing of the old cluster can then reach the
new one, except the records on the disks that the plan names. That leaves one rule for the core: *a replica neither sends nor receives
until it has merged every survivor of its group* (`replica/recovery.go`). A survivor is any planned disk with a record of the group.
The old bugs were nearly all about finding those disks: former holders, new holders, removed nodes, spare records, damaged files.
A survey finds them by looking at records, and needs to know nothing of moves.

## Options

Only the chosen ones were built. The others were rejected by argument, so they have no figures.

| question | rejected | chosen |
|---|---|---|
| How do records reach the other machines? | In the survey files: those would be as large as the stores. By the replicas' own catch-up: that copies seats, and a group can have more survivors than seats. | One RPC that reads a page from a store, at the first start. |
| Which groups merge? | Only wounded ones. Then "sound" becomes a safety judgement, and sound groups keep their moves, successions and floors. | All. Equal disks find that out from their summaries, and copy nothing. The health of a group is only printed. The price: a group waits for all its surveyed survivors, once. |
| How does an empty disk come to vote? | After it has merged the survivors. But three such disks could decide a slot, be emptied again, merge two survivors that missed it, and decide it again. | The plan names empty directories too, and most seats of each group must be planned. Any other disk catches up as usual. |
| How are old ballots kept from winning? | A range of rounds above all old ones, which ends the home ballot. | Not at all. Every acceptor starts with the same records, so an old vote either binds everyone or does not exist. |
| What version does the new map have? | 0. But the slots that decided the old maps are ordinary records, and would hand the new cluster an old map. | One more than any version of which a survivor has any record. Every seat gets that term, so the file can never found a cluster. |
| What does a survey do to the disk? | Open it as a node does. That moves the counters, so a rehearsal on copies would make the originals count as old. | It opens the database, and commits nothing. The last commit is then the disk's exact state. |

A slot's group does not depend on the cluster's id, so no record moves. The id is in the database's name, the stored map, the counters'
names and the credentials. `apply` renames the first, rewrites the second and begins new counters. `certs --like` issues the last.

## Wrong guesses

- *The end of the merge can make a disk current.* A snapshot from just after `apply` would then vote without its later votes. The
  header is written as current, and the store's evidence is added to it as at any start. The planted bug `merging-clears-doubt` shows the difference.
- *A disk that has not changed since its survey may take the plan.* A backup made before `apply` has not changed either, and could
  take the plan after the original had voted. So the state includes the inode and change time of a file, and `apply` refuses if the new
  id's counters exist already. A whole machine that is put back still passes.
- *After a refusal, the operator just plans again.* Some disks have the abandoned plan's id by then. They may join a plan for the old
  id.
- *That is safe only if none of their replicas has finished merging.* A group with no record finishes at once. So if d took a plan and
  started while e refused it, no cluster file would take both, and the error advised giving one up. The rule is now for each group: a
  disk that has voted under another id and holds records is refused only if a disk of some other id holds records of that group too.
- *The last commit is a disk's exact state.* A database that does not open has none. When its files were moved away after the survey, `apply`
  went on, and all 1,000 decisions that the report had promised were lost. `apply` now counts what it can salvage before it changes anything.

## Figures

Five processes and 200 groups on one machine, with three cores for all of them, values of 200 bytes, and one run of each.

| slots | directory | survey | apply | start to ready: nothing lost | three disks lost |
|--:|--:|--:|--:|--:|--:|
| 10,500 | 16 MiB | 0.2 s | 0.4 s | 1.8 s, no record copied | 2.3 s |
| 1,500,500 | 422 MiB | 2.6 s | 0.7 s | 2.5 s, no record copied | 33 s, each record copied once to each empty disk |

A survey file has 35 to 49 kB at either size. Decisions made one at a time took 0.96 to 0.98 flushes at each node before a recovery, and 0.97
to 1.00 after two. With two flipped bits in the only table that held 20,000 decisions, 31 were lost; with a bad footer, none.

## Two more ways to mix an abandoned plan's history with the old one

Both were found by reading, and not played on real processes.

- A replica that was still merging counted as holding old records only. But it may have copied a page from a replica that had finished and voted.
  A store now notes the first such page of each group, which costs one flush. To count every recovered disk as resumed would have needed no note,
  but would refuse a disk that is found after a plan was applied and before any node has started.
- A second plan that was killed after it had set a damaged store aside left a sound, empty database, so the next survey took the damaged records for old ones.

A second reading found three more, each now with a test on stores:

- A replica that had copied such a page passed it on as old records, to another that was still merging. A page now says whether its source may hold new records.
- A learner under the abandoned plan had copied votes, and counted as not resumed because it had not joined.
- A second plan that was killed just after its rename hid the note, which was looked for under the newest id only.

## Gaps in a log of `once`

Lost disks could leave 16 undecided slots before a kept result, and the action then ran again.

| option | verdict |
|---|---|
| tell the operator to export and import afterwards | what we had; nothing enforces it |
| have the nodes fill the gaps after their start | a caller can come first |
| write decisions into the gaps | every survey would have to list the first 16 slots of every name, since another disk may hold a later one |
| **write votes with a ballot below all real ones** | kept: the merge prefers any real record, and a read completes the rest |

A survey now decodes every record, and carries the last one of each long log.

## How long it takes

A survey reads every record, to find damage. `apply` rewrites no sound record. At the first start, nodes copy only what they lack.
These times are for five `verdict serve` processes that share three cores of one machine, with 200 groups and values of 200 bytes:

| slots | directory | `survey` | `apply` | start, if nothing is lost | start, if three disks are lost |
|--:|--:|--:|--:|--:|--:|
| 10,000 | 16 MiB | 0.2 s | 0.4 s | 1.8 s | 2.3 s |
| 1,500,000 | 422 MiB | 2.6 s | 0.7 s | 2.5 s | 33 s |
