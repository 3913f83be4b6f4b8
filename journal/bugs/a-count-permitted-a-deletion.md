# A count that was wrong or stale permitted a deletion

**Found by** model-run tests of sealing and retention, and a model-run review of the design.

**How it showed.** `retention set` showed "about 0 slots" and deleted 20,000, and an import deleted as many without `--yes`. With an exact count, 9 of 12 imports still deleted
a slot that a client had won just after it. At a node that had just returned, `retire` showed 12,053 slots for 403,000.

**Causes.** The estimate scaled a range by its first 2,000 names, and young ULIDs sort before old UUIDv7s. So do young dates with hyphens before old ones with slashes.
It took the first replica that had any record. And the import counted and then retired, while clients went on deciding.

**Fix.** An import without `--yes` gives an order that seals the span, counts its decisions as any seal does, and retires it only if there is none. In the ledger that is a seal with one more field,
so a node that dropped the field would delete nothing. The estimate is only shown, or used to refuse early. It samples again where the notation of young names ends, and takes the largest answer of a majority.

**Tests.** `TestAnUnconfirmedRetirementDeletesNoDecision`, `TestTheCountBeforeADeletionIsNotThatOfAReplicaThatLags`, `TestSmallSpansAreCountedAndLargeOnesEstimated`.

**Cost.** An estimate reads a majority of each group, and not one replica. An import that loses the race leaves the names sealed; exports and backups carry that seal.
Until the map has level 4, an import with a retirement needs `--yes`.
