# An import called a holder that a seal had voided a conflict

**Found by:** a model-run test of the operator's tools.

**How it showed.** After a restore, the import of an export of the same moment exited 3, and printed some fifty holders. Each name had just that holder.

**Cause.** An export adds [the holders that a seal has voided](../claims.md#holders-that-a-seal-voids). A backup has only their intents and fates, so the slots are sealed in the restored cluster.

**Fix.** The node works out the holder of such a sealed name, and an equal line is no conflict.

**Test.** `TestAHolderThatASealOvertookIsNoConflictForAnImport`.

**Cost.** A few reads for each such line.
