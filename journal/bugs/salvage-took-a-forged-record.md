# A salvage took a record from inside a client's value

**Found by:** not recorded.

**How it showed.** A value held the bytes of a small table. With its own block and the footer damaged, a salvage took that table's
records for decisions, which nobody had proposed. So it did with a value that held an entry of the log, once the log's first sector read as ones.

**Cause.** Without an index, the salvage searched for blocks at every offset, and believed those whose keys were in order. In a log it looked
for the entries of whatever lineage the first word named, which after such damage is no secret.

**Fix.** No search can be right: once the start of a block is gone, one inside its value has the same bytes as a real one in another table.
So each table gets a second list of its blocks, in a file of its own (`store/blocklist.go`). A salvage reads a block only where that list or the
index puts one, or in an unbroken row from the table's start. A log's first word counts only if its first or second entry
bears it out. [If neither does](salvage-lost-a-log-with-its-first-word.md), the tables, the counters or a note must name the lineage.

A keyed checksum in each record would need no file, but 0.1.0 could not read it.

**Tests.** `TestNoDamageToATableMakesASalvageTakeARecordFromInsideAValue`, `TestNoDamageToALogMakesASalvageTakeARecordFromInsideAValue`,
`TestABadFirstCommitCostsASalvageNoOtherWhenTheTablesAreLost`, `TestAScrubMendsTheListsOfBlocksAndRemovesThoseOfNoTable`.

**Cost.** One unsynced file for each table, of 0.6% of its size or so. A table that has lost its index, its list and a block is salvaged only up
to that block, and the log says so. A table of 0.1.0 has no list until the first scrub after the upgrade. Such a table that is cut off exactly at the end of
a forged footer would be read by the forged index.
