# A stop, a link or a full disk defeated the save of a deleted store

**Found by** a model-run test of [that save](a-deleted-directory-was-not-saved.md), before its release. The last row was found by reading.

**How it showed.** After `rm -r` of their data, all five nodes came back without it, and answered `503`.

| trigger | cause | fix |
|---|---|---|
| `SIGTERM` during a save of over 10 s | Two timers took the save for a disk that hangs. One said that nothing was lost. | Neither runs out while an open store has files to save. They look for themselves, since the store may not have noticed yet (`refuge/patience.go`). The unit waits 15 minutes. |
| `--data` is a link to another volume | The dangling link passed for a missing name, on the wrong file system. | The store follows the link when it opens, and makes that target again. |
| 3 MiB free | The copy failed, and closed the files all the same. | The save waits for room (`refuge/copy.go`). |
| A deletion during the checkpoint of a stop | The store had already looked for its files. | It looks again. |

**What remains.** `SIGKILL` ends a save. The chart and the Compose file keep their default timeouts.

**Tests.** `TestAStopWaitsForADeletedStore`, `TestADeletedStoreBehindALinkIsSaved`, `TestASaveWaitsForRoom` and `TestAStoreThatIsDeletedDuringItsLastCheckpointIsSaved`.

**Cost.** A node that has files to save on a disk that hangs, or stays full, ends only by `SIGKILL`.
