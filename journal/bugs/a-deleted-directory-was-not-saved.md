# A data directory that was deleted whole was not saved

**Found by** a model-run test of the store.

**How it showed.** After `rm -r` of their data directories, running nodes exited and came back empty, though each had still held all its records. On a majority, decisions were lost.

**Cause.** A store saved deleted files through the handle of its directory, and nothing can be written into a directory that has been deleted.
A checkpoint that met the deletion first also blew the fuse, after which nothing was saved at all.

**Fix** (`store/rebuild.go`, `store/refuge`). The store keeps its manifest open too, and each table from the moment that it is made. The open files are then always as a crash would leave them.
Once the directory is at rest, the store copies them to a new one among the damaged files, and replays them there. The copy gets an identity and the live name only if it has the last commit, and no other store has that name.
The counters stay locked meanwhile, and judge it at the next start.

A node may be unable to make its data directory again, as under the systemd unit, where `/var/lib` is read-only. It then saves beside its lasting counter, and refuses to start until that store is moved back or deleted.
It writes only to the file system that held the store.

**Options.**

- Setting the files aside and no more would need a recovery. A supervisor starts the node on an empty store within a second, which moves the rollback counter on.
- A checkpoint from memory, as for single files, cannot be made once the fuse has blown.

**What remains.** The limits are those of single files: over 256 tables, or a kill before the copy ends. It also needs Linux's `/proc`.

**Tests.** `store/rebuild_linux_test.go`. It replaces `TestAStoreDoesNotMakeItsDeletedDirectoryAgain`, whose purpose `TestADeletedStoreIsSavedBesideAnotherThatHasItsPlace` now serves.
All five real nodes' directories were deleted 16 times, 14 of them under load, and no decision was lost. Before, the first deletion stopped the cluster.

**Cost.** One more open file, and an `open` for each manifest and table. A displaced store closes 0.1 s later. To empty a node, an operator must stop it first.
