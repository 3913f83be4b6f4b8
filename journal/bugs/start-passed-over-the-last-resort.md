# A start passed over a store that was saved where a deleted link led

**Found by** a model-run test of [the last fix](saves-that-gave-up.md).

**How it showed.** `--data` was a link to another volume, and both the link and its target were deleted. Each node saved its store at the target, and its supervisor started it again, empty.
With the links put back all five were behind, and the cluster needed a recovery.

**Cause.** A start looked for a saved store only beside the lasting counter. Nothing led to the target any more, so the start moved the counter on.

**Fix.** Before it saves there, the node leaves a link to the target beside the lasting counter. A start without a store refuses while that leads to one. A start with a store removes it.

**Test.** `TestNoStartPassesOverAStoreThatWasSavedWhereADeletedLinkLed`.

**Cost.** One `readlink` for each place of the counter, at a start.
