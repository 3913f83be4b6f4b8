# A loss of power made sound disks count as copies

**Found by** a model-run test of the store. Release 0.2.0 has the first cause.

**How it showed.** Five nodes on Btrfs lost power 13 seconds after their start. Each said "its files have been written over", and the cluster needed a recovery, in 6 runs of 6.
On ext4 with `fast_commit`, one loss of power in some 700 gave "its logs have been written over", a second after an erasure.

**Causes and fixes** (`store/evidence`). Three of the store's own acts left the traces of a restore.

| cause | fix |
|---|---|
| Btrfs may log a rename without the file's extents. Its replay then frees the space reserved for the progress file. | On Btrfs, the reserve of a renamed progress file does not count if the logs have [tripwires](logs-restored-without-their-times.md). Those show the same tools, and logs are never renamed. |
| An erasure truncates a log and lays a new tripwire. A replay of fast commits may bring the old one back, and a start looked only at the first. Random writes, truncations and a shutdown showed that in 12 runs of 239, and in none of 255 without `fast_commit`. | A start looks for the tripwire at its recorded offset. |
| On Btrfs, laying a tripwire may change only a log's time of change (67 times of 475), as a restore that sets times does. The store recorded that a second later. | It is recorded with the tripwire, and excused after a crash between the two. |

The rename at a clean stop can lose the identity file's reserve too. That was already excused.

**Not chosen.** A sync after each rename leaves the moment between the two, and delays a commit.

**Tests.** Those of `store/power_linux_test.go`. The store's tests now also mount their images in a namespace of their own: a namespace that another process made kept them mounted, and XFS then refused a copy for its duplicate UUID.

**Cost.** None for a commit. A store that 0.2.0 last wrote has no tripwires, so it is judged as before until 0.3.0 has opened it.
