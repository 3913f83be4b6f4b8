# A salvage lost a whole log with its first word

**How it showed.** The tables that name the log's lineage were lost, and the log's start was damaged, as when every file loses its first sector.
The salvage took nothing from that log, though its later commits were whole.

**Cause.** The lineage was taken only from the tables and from the first word.

**Fix.** It is also taken from the rollback counter and the lasting counter, which lie on other disks (`store/open.go`).

A first fix took it from the marker in which both logs end, and was undone. A client can fill its values with markers. If both logs were then cut inside
their first commits, as at the end of a block, the salvage took decisions that nobody had proposed. Nothing else had to be damaged.

**Tests.** `TestABadFirstCommitCostsASalvageNoOtherWhenTheTablesAreLost`, `TestNoCutOfTheLogsMakesASalvageTakeARecordFromInsideAValue`. **Cost.** None.

**What remains.** The counters name the lineage only at the start that sets the files aside. If they are lost too, or the node restarts before its salvage,
the log is passed over: `TestKnownIssueASalvageLosesALogWhoseLineageNothingNames`. The log alone cannot tell. With its first sector gone, it has the same
bytes as one that was cut inside a value.
