# A parked disk that names its sponsors

## The problem

A node with `--drain-at-stop` cannot know whether its rollback counter will be there at the next start. If it parks, it needs three witnesses even after a plain restart. If it only pauses, a reboot counts as unplanned.
Two model-run tests of the operator's tools each found a group that stopped with a majority up: [beside one dead and one drained node](bugs/self-drain-stopped-a-group.md), and
[when the survivors restart together](bugs/a-finished-drain-made-others-park.md). No choice at `SIGTERM` served both ways of coming back.

## The options

| option | outcome |
|---|---|
| A parked disk with a current counter votes beside any two | Unsafe. Its snapshot later finds three witnesses, of which only one knew, and that one is put back too. Now the planted bug `snapshot-forgets-its-sponsors`. |
| The mark names two sponsors, which every return must ask. With its counter the disk needs no third | Nearly right. A sponsor that was put back has forgotten a spare machine's claim, so two disks are confirmed in one count, and a second parking then hides the spare's votes. We found that by reasoning. |
| The same, but the disk only renews its incarnation, as a plain restart does | Unsafe. A snapshot that hears old pages claims the next count, which outranks the renewal and ties with nothing. Not built. |
| A parked disk with its counter says that it is current | Not built. Every catch-up and every move would then count it, and each of those rules would need a new argument. |
| **Sponsors, which are enough only if their own disks are known to be whole** | Chosen: rule 5 in `replica/parking.go`. It takes two fields in the header and one bit in a page, which release 0.4.0 skips. So [they wait for map format 6](bugs/a-downgrade-forgot-the-sponsors.md). |

The checker proves a second use of two such snapshots in 13 s (`--sponsored`), and finds both planted bugs there. At first it missed both, as it once did [with vouches](parking.md#a-vouch-for-a-parked-disk): each snapshot was the last parked disk, which had the other's claim.
The case of the spare machine has a story and random schedules, and no proof.
The tests are `TestANodeThatDrainsItselfBesideADeadAndADrainedOneVotesAfterARestart` and `TestNodesThatDrainThemselvesTogetherBesideTwoDeadOnesVoteAfterTheirRestarts`.

## The cost

A disk that has lost its counter waits for both sponsors, or for an ordinary catch-up, where any three witnesses did before. That is worse only if the failed node returns and a sponsor dies, during that one stop.

## What remains

A node names sponsors only beside a failed seat. If both absent nodes were drained, it parks plainly, and after a restart waits for one of them: `TestKnownIssueANodeThatDrainsItselfBesideTwoDrainedOnesStopsAGroup`.
That is what the third node sees in the shutdown of a sound cluster. With sponsors, nodes that stop together could all name one machine, and all wait if that one stays dead. To go on without any one machine is what parking is for.
It also parks plainly if one node has failed, two drained ones have already left, and so only one is in reach.
