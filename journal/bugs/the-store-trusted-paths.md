# The store trusted paths

**Found by** model-run tests of deployments, of incidents and of the design.

**How it showed.** A node that had started without its volume wrote its empty manifest over that volume once it was mounted, and its next
start deleted every table there. Nodes confirmed decisions into logs that were deleted, or hidden beneath a mount. Volumes that were detached
for ten seconds were taken for damage, and forced a recovery.

**Cause.** The store kept its log open, did all else by path, and never checked that the two agreed.

**Fix.**

- Package `pinned` reaches the database through `/proc/self/fd`. `os.Root` was the alternative: it refuses links that leave the directory,
  and needs a second implementation of Pebble's files. Without `/proc`, each call checks the path first, which leaves a moment.
- Each commit calls `stat` on its log's path after the sync. The other files are looked for once a second (`store/place.go`).
- A store that fails the check stops as for `Close`, and then writes all that it holds (`store/rescue.go`). Blowing the fuse would drop those writes.
- A node whose path leads to no store waits for it. If it exited, its supervisor would start it on the empty mount point, that start would move the
  rollback counter, and the volume would come back as an old disk. A reopening never creates a store.
- A store that is behind sets stray tables aside with the damaged files, which a salvage reads and a retirement removes.

A deleted directory was not made again, since someone may be putting another store there. [Now it is](a-deleted-directory-was-not-saved.md).

**Tests.** `store/place_linux_test.go`, and `TestAStoreThatIsBehindKeepsTheTablesThatItsManifestLacks`.

**Cost.** One `stat` for each flush, and one listing a second. `BenchmarkFollow` in `store/pinned` measures the first.
