# A salvage lost a whole log with its first word

**Found by:** not recorded.

**How it showed.** The tables that name the log's lineage were lost, and the log's start was damaged, as when every file loses its first sector.
The salvage took nothing from that log, though its later commits were whole.

**Cause.** The lineage was taken only from the tables and from the first word.

**Fix.** It is also taken from the rollback counter and the lasting counter, which lie on other disks (`store/open.go`).
Those move on to the new store's lineage, so what they named is noted with the files that are set aside, for a salvage after a restart.

A first fix took it from the marker in which both logs end, and was undone. A client can fill its values with markers. If both logs were then cut inside
their first commits, as at the end of a block, the salvage took decisions that nobody had proposed. Nothing else had to be damaged.

The counters may be lost too. So each start also names its lineage in an empty file beside the logs, before it writes to them. No damage to a file's content changes its name, and no client chooses it.

**Tests.** `TestABadFirstCommitCostsASalvageNoOtherWhenTheTablesAreLost`, `TestNoCutOfTheLogsMakesASalvageTakeARecordFromInsideAValue`,
`TestASalvageAfterARestartFindsALogWhoseFirstBytesAreBad`. **Cost.** An empty file, `LINEAGE-N`, in the store; 0.1.0 ignores it.

**What no salvage can mend.** If that file is gone as well, or 0.1.0 wrote the log, nothing names the lineage. The log alone cannot tell. With its first sector gone, it has the same
bytes as one that was cut inside a value.
