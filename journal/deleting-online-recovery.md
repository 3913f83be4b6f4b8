# Deleting online recovery, and what its data still needs

## The problem

`accept-loss` let a group go on under its old cluster id after a majority had forgotten, and `settle` withdrew one of two decisions while
nodes ran. Both had to be right beside seat moves, old maps, removed nodes and damaged files. They account for 31 bug entries
(model-labelled) and six known issues, and [a clock had entered the safety argument](bugs/two-losses-shared-a-generation.md).
Each fix added one more node to wait for, outside the core and so outside the checker.

So both went, with the running node's salvage: 2,009 lines of source out and 321 in, and 69 tests of `internal/node`. A group that has
lost a majority now refuses until an offline recovery. What was left to decide is how little can stay, given that data on which the
two commands have acted must open whole and stay safe.

## What stays

| in old data | option | result |
|---|---|---|
| A slot where x was kept and y withdrawn | Rewrite it as a plain decision of x | Rejected. A replica that missed the settlement holds y, or both. Its record would make a conflict again, and the slot would refuse. |
| | Keep one "withdrawn" bit for each decision | Rejected. After two operators disagreed and then agreed, the kept decision had been withdrawn once, and an older record would withdraw it again. |
| | **Keep the counts and their merge** | No new code. `TestAStoredChoiceOutlastsAReplicaThatMissedIt` covers both kinds of stale replica. |
| A stopped machine that holds only y, and whose seat another machine had taken | Let it answer from its record at once | Rejected. That is [a bug that was mended](bugs/stood-in-machine-gives-a-withdrawn-decision.md), and such a disk may turn up at any time. |
| | **Tell no decision until a majority of voters has been heard** | `group.mayTell` stays, without its exception for maps. It can only refuse. |
| A generation in an incarnation's count | Ignore it | Rejected. With the floor at zero, a vote from before the loss overturns a later winner: `TestAVoteBelowTheFloorDoesNotOutrankALaterWinner` fails. |
| | **Keep the floor, and begin no new generation** | Two small functions and no clock. Such a group goes on taking two flushes. |

Damaged files stay on the disk for the recovery. A node deletes them only if they fill its disk, and a majority of every group has
a full copy. To keep them until the node has caught up would stop it from ever catching up on that disk.

## Wrong guesses

- **`mayTell` served only `settle`, and could go with it.** It serves the data that `settle` has left.
- **The simulator could keep its faults beyond the edge where they were.** Nothing ends their refusal any more, so every later round of that
  seed would have been lost. They now run after the last round. Eight planted bugs near those faults were each found within the first 77 seeds.
- **The report of unreachable seats served only a loss.** The founding of groups used it too.
