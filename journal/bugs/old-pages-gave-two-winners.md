# A catch-up believed old pages, and a slot had two winners

**Found by** a model-run test that played pairs of faults on real processes. A model-run test of the checker found the same
mistake from the other side: the lemma `wordsAreKept` failed on the shipped code.

## How it showed

a, b and e decide while c and d are cut off. a is put back and b is emptied. a hears that b is empty, and waits only for e.
Out of a's reach, b catches up from e. Then e is put back, to a snapshot from between a reboot and its catch-up. a copies e,
ends its catch-up without b, and rivals win 20 of 20 slots. Never had more than two of five forgotten.

## Cause

A catch-up believed each page until the epoch changed. That is sound only if every loss changes the epoch, and rule 2 of
`fence.go` forbids some starts to claim. Each of these gives two winners on the old core, and is now a story in `internal/core/replica/testdata`:

| the last loss | story |
|---|---|
| a snapshot that was stored as unknown | `an_old_page_of_an_empty_disk_does_not_count` |
| the same in a group of three, where the home uses its ballot again | `two_of_three_forget_in_turn` |
| an empty spare whose seat comes back to its node | `an_empty_spare_whose_seat_comes_back_ends_the_epoch` |
| a founder, put back to before it joined | `a_founder_put_back_to_before_it_joined_is_a_new_doubt` |
| a new holder, put back to before its vote | `a_new_holder_put_back_…`, and `a_finished_holder_put_back_…` under the later map |
| a former holder that is declared lost, as another replica's page tells | `a_former_holder_that_is_lost_is_a_new_doubt` |

One more has a cause of its own. If a seat comes back to its holder and then moves on twice, the map names that node in an earlier
term than its disk does. After a restart the whole disk said "never joined", and nobody waited for it
(`a_whole_disk_is_waited_for_after_its_seat_has_moved_on_twice`). Only the first row was shown on real processes.

## Options

| | |
|---|---|
| Every start claims. | That is the planted bug `every-reboot-claims`: the claim hides a spare machine's. |
| Always ask every seat a second time, under a number for each pass. | Not built. A counter makes every search endless, and each loss of power would pay for the pass. |
| Ask again only the seats that are in doubt. | Our first design, dropped on paper. A seat can be healed by a new holder while its old, empty holder goes on answering. Only the voting replicas then show the claim. |
| **A pull names the losses that no epoch shows, and a page counts only while those are the same.** | Chosen: `doubts.go`. A process that has claimed raises no doubt, so forming, a plain reboot and a plain move take no further round. |

Beside that, an empty disk whose seat comes back now claims at once. It no longer speaks in its first machine's incarnation, so the
lemma holds as it was written. A learner on that same path no longer claims, which had kept its move from ever ending
(`a_learner_that_once_held_the_seat_does_not_claim_it`). A disk with a later term than its map's stays a new holder's.

## Why the checker missed it, and how it finds it now

Its budgets counted the losses of a whole run, and allowed two unnoticed rollbacks. Its searches need budgets that only shrink, so a
replica that votes again now hands its loss on by a message (`--later-losses`).

| search, with the bug planted back | result |
|---|---|
| sampling, with the three nodes and their snapshots fixed | found on 1 seed of 4, after 550,000 runs |
| the proof by cases | found in 5 s, but on the mended code it had not ended after 45 s |
| the same, if the third node only answers after its loss, and only one node hands a loss on | found in 2 s, and the mended code is proved in 2 s |

The last is the rung, and a second has the spare. Snapshots in any state are only sampled. Three planted bugs guard the rule:
`old-pages-outlast-a-new-doubt`, `page-asked-before-a-doubt-counts` and `reseated-spare-goes-unnoticed`. The simulator plays the
series in one seed of 16. Its first version missed the bug: it waited for `/readyz` at b, which reaches no majority at that moment.

## Cost

- Nothing on the path of a proposal or a read, but that a message takes 16 more bytes of memory.
- A pull and its page are 4 bytes longer, and some 10 to 40 more for each doubt. The fields are optional, so the peer protocol and the disk format stay.
- A catch-up takes one more round trip in each epoch in which it meets a doubt, such as a second parked replica. A seat that was copied
  and has died since is then waited for again.
- A node of 0.2.0 gives no boot id, and its pages count as they did. A group is safe from this bug once all its nodes are upgraded.
