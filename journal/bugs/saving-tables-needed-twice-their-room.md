# Saving deleted tables needed room for all of them twice

**Found by** a model-run test of the store.

**How it showed.** After `rm data/*/*` on a volume that was 70% full, the save filled the disk and hung, without a word. After a kill the store was lost.

**Cause.** Each deleted table stayed open after its copy, and so kept its room.

**Fix.** Its readers go on in the copy. Before each table, the save waits for its room, and logs that.

**Tests.** `TestASaveFreesTheDeletedTablesOnceItHasCopiedThem`.

**Cost.** None.
