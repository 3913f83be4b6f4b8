# A salvage skipped records that were readable

**Found by** the review of 0.1.0.

**How it showed.** Two flipped bits in a table, or one in its footer, cost a third to a half of its decisions.

**Cause.** The salvage used Pebble's iterator, from each end up to the first bad block, and that needs the footer and index.

**Fix.** It decodes each block by itself (`store/blocks.go`). If the index is lost it goes by
[a list of the blocks](salvage-took-a-forged-record.md) beside the table.

**Tests.** `TestDamageCostsASalvageOnlyTheBlocksThatItTouches`, `TestBlocksInsideAClientsValueAreNotSalvaged`.

**Cost.** A salvage holds one whole table in memory, up to 64 MiB. The store knows the layout of Pebble's data blocks;
the first test fails if a newer Pebble changes it.
