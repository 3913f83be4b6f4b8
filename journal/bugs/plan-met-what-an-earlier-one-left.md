# A plan misread what an earlier one had left

**Found by** a model-run test of the operator's tools.

**How it showed.** Release 0.2.0 recovered a cluster with `--seal-later`. After the upgrade, a plan without the flag reported no loss, and 83 of 300 winners were told "never decided".
And after a plan without the flag, one with it left the first one's bridges of `once` in the slots of the export's records. Reading found two more: a seal that 0.2.0 had imposed
stayed in silence, and so did each slot that a winner's retry had made void.

**Cause.** A plan knew an earlier one only by its note, which 0.2.0 never wrote, and took back only its markers.

**Fix.** `internal/recovery/earlier.go`. The directories and the receipts also show that a cluster was recovered. Without a note, a group that has no trace of a seal waits for an import, and
any seal may be an imposed one. `--seal-later` drops those seals with their void records, and every plan drops the bridges that are only votes.
A survey now lists its undecided votes, and a vote that a dropped seal had outranked gets a void record. So to drop a real seal revives no loser.
To refuse the flag instead would have barred it for good in every cluster that 0.2.0 had recovered.

A bridge that has been decided stays, since a client may have read it. The report says so, and the import prints its slot.

**Test.** `TestSealLaterTakesBackWhatCallersWereToldUnderAnImposedSeal`, and those in `internal/recovery/earlier_test.go`.

**Cost.** A survey has the name of each undecided vote. Without a note, `--seal-later` leaves all groups unsealed until the import.
