# An emptied manifest or identity file went unnoticed

**Found by** a model-run test of the store, whose script was lost. The manifest, the `SEAL-*` files, the tables and all files were then each emptied on real nodes: running, stopped, and before a recovery.

**How it showed.** With `SEAL-*` emptied under three running nodes, all went on, and at their next start all were copies. An emptied manifest went unseen too, until a checkpoint replaced it.
Starts and recoveries deleted nothing, but a start called such a store only a copy.

**Cause.** A running store [looks for its files](the-store-trusted-paths.md), but asked only whether they exist.

**Fix.** An empty one counts as deleted, so the node writes it anew. A start names the empty file. That store still catches up, since it cannot show itself to be the original.

**Tests.** `TestARunningStoreNoticesEmptiedFilesAndWritesThemAnew`, `TestAStartNamesAnEmptiedFileAndDeletesNoTable`.

**Cost.** None.
