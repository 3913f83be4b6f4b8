# A salvage skipped records that were readable

**How it showed.** Two flipped bits in a table, or one in its footer, cost a third to a half of its decisions.

**Cause.** The salvage used Pebble's iterator, from each end up to the first bad block, and that needs the footer and index.

**Fix.** It decodes each block by itself (`store/blocks.go`). If the index is lost it finds the blocks by their contents
and checksums. A client's value can hold bytes that pass for blocks, so a short run of blocks that follows a bad one counts
only if its keys are in order with the rest. To forge a record, a client needs damage both to the block with its value
and to the index, and the loss of a majority; it can then name only a slot that sorts into the damaged part.

**Tests.** `TestDamageCostsASalvageOnlyTheBlocksThatItTouches`, `TestBlocksInsideAClientsValueAreNotSalvaged`.

**Cost.** A salvage holds one whole table in memory, up to 64 MiB. The store knows the layout of Pebble's data blocks;
the first test fails if a newer Pebble changes it.
