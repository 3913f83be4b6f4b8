# A salvage lost a whole log with its first word

**How it showed.** The tables that name the log's lineage were lost, and the log's start was damaged, as when every file loses its first sector.
The salvage took nothing from that log, though its later commits were whole.

**Cause.** The lineage was taken only from the first word. At first the first entry had to bear that out; then the second or the end markers could, but
the word itself still had to be right.

**Fix.** If the first word is not borne out, the lineage is that of the marker in which both logs end (`store/salvage.go`).

**Test.** `TestABadFirstCommitCostsASalvageNoOtherWhenTheTablesAreLost`.

**Cost.** A forged commit would be taken if one log's start were damaged, and both were cut off exactly at the ends of markers inside a client's values.
Logs of 0.1.0 have no markers, and still need their first word or a table.
