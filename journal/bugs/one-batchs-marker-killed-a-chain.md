# The marker of one batch killed an imported chain

**Found by:** a model-run test of [the rule for trims](trim-outran-its-chain.md).

**How it showed.** A chain was trimmed to its head again and again during an export through a distant node. About one export in thirty said that the batch after its last was retired. After the import, every call to that chain got `410`.

**Cause.** A listing reads each slot of which it has only a vote. If a trim has passed that slot meanwhile, the page gets a marker for it alone. The rule that cuts a trim at the chain's last batch did not take that for a trim.

**Fix.** It does now, for imports and restores, and drops such a marker unless a later batch follows. An export also reads such a page again, up to twice, so that it has the batch which the trim has kept.

**Test.** `TestTheMarkerOfOneBatchIsImportedOnlyBeforeALaterBatch`.

**Cost.** A group in which release 0.4.0 has retired one slot of a chain is read three times by an export.
