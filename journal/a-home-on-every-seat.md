# A home on every seat

## The problem

A slot passed over two seats at most, "since no group decides without three". But the third of a bare majority may be slow. With two of five dead and one starved,
a tenth of the slots had no sound home, and stepping aside gained nothing: the p99 was 635 to 3,039 ms, against 379 to 2,314. A trial with a third seat had 102 to 279.
With two slow survivors a slot must pass over four.

## The ballot

| | | |
|---|---|---|
| 1 | Three counts in the 64 bits, as in the trial | It changes the meaning of stored ballots, stops at three seats, and leaves 18 bits for a count. |
| 2 | The first two counts, and the sum of the others | Two replicas with equal sums can name different homes, and an acceptor cannot tell which it has promised. |
| 3 | **Four counts of 32 bits** | A ballot grows from 48 bytes of memory to 56. Its encoding grows only if a third seat has had a turn, by two bytes or more. |

## The upgrade

An acceptor of 0.4.0 stores a third seat's count, but does not heed it. A fourth seat that had copied from such a source would believe in a promise that nobody keeps.
Waiting for the map's level is not enough, because a copy from before the upgrade would still count after it.

| | | |
|---|---|---|
| 1 | The host tells the replica of the level, and that forgets what it has earned. | The rule would be outside the checker, and rest on no old page being in flight. |
| 2 | A new id of homes with the level | Every seat loses its ballot at once, and every ballot is 8 bytes longer for ever. |
| 3 | Counts above some large number are deep. | Every count takes five bytes, and nothing forbids an old count to be that large. |
| 4 | **The depth is one more entry of the turns.** | It is merged, flushed, shown and earned like a count, so the argument of `replica/standin.go` holds unchanged. |

The host sets the depth with the first turn at level 6. A cluster that never has a turn stores and sends the same bytes as before.

## How it is checked

`--passed N` begins a search with N seats passed over, so that two proposers can be the third and fourth, or the fourth and fifth. With `--passed 2` the turns begin shallow, and each further one may be of either kind.
These are complete at five replicas, with two proposers and `--reticent --prompt --no-joins`:

| passed | turns | with | processor, s | |
|--:|--:|---|--:|---|
| 2 | 1 | runs | 24 | in the plain ladder |
| 3 | 2 | | 27 | in the plain ladder |
| 2 | 2 | | 62 | in the whole ladder |
| 3 | 1 | runs and a crash | 390 | run once |

With a crash, the first three had not ended after 840 to 1,250 s of processor. Three proposers on the last three seats are sampled, with a crash, a retry and a read.
With an emptied disk, a search with two seats passed was stopped unfinished after 30 s, and its samples found nothing. No rung has deep turns beside a lost disk or a move.
No search passes over the first seats and the last in one run: a unit test compares all pairs of 1,024 turns instead, for four orders.

Four planted bugs are found. A wrong guess was that a proof would find the one in the order of ballots. It needs a third round, so only the sampled rung does.
