# Logs that were restored without their times passed for the originals

**Found by** a model-run test of the store. Release 0.2.0 has it.

**How it showed.** Three nodes of five were backed up, decided a slot, and lost power seconds later. Their files were put back by `cp`, or by `rsync --inplace` and `chown -R`. The slot got a second winner.
Conversely, a `chmod` of the logs after a kill made every disk a copy.

**Cause.** The progress file is not synced, so the loss of power took it back to the backup's. Only the logs' times were left as evidence, and those tell a restore neither from a commit nor from a `chmod`.

**Fix** (`store/evidence/tripwire.go`). Each log has one block reserved some 64 GiB beyond its end, which `FIEMAP` shows. A tool that truncates the log frees it, and no backup holds it. Three other things could free it or bring it back:

- An erasure shortens the logs. It first commits that it will.
- ext4 truncates a file when a write beyond its end finds no room, which made a full disk a copy. So a log is now lengthened before it is written.
- A start that reserves the block again, and is killed before it has stored its finding, would hide the restore. So each new block lies at a random offset.

Touched logs are excused if the machine has not rebooted, the rollback counter agrees, and the progress file and those blocks are as they were.

**Not chosen.** A file's count of blocks also moves with its extent tree and with XFS's own reserves. A second record in the log is restored with the first. A sync of the progress file doubles each commit's flushes, and `dd` can restore that file too.

**Tests.** `TestLogsThatAreWrittenOverAfterALossOfPowerAreACopyWhateverTheirTimes` and the others in its file; `TestLogsThatAreTouchedAreNoCopyUnlessPowerWasLost`.

**Cost.** One `ftruncate` when a log grows, two commits when one is shortened, and a look at both blocks each second.

## What remains

A restore that truncates nothing leaves the block, and Btrfs ignores a truncation to the same length. If such a restore sets the logs' times, only those show it. So after a loss of power a `chmod` that changes nothing is still refused.
If it does not, or `chown -R` follows, a hole in each log and the lasting counter show it, as below.

## Logs that are restored without a truncation

### The problem

The logs of three nodes were copied, 20 slots were decided while the other two nodes were down, and power was lost. The copies were then written back as by `dd conv=notrunc`.
All 20 slots were won again. No peer had seen the lost commits, the rollback counter was gone with the reboot, the lasting counter had not been synced, and
the block beyond each log's end shows only a truncation.

### The options

The figures are from `verdict bench peak --deployed --duration 12s`: five nodes on one disk of an idle virtual machine with 32 cores (AMD EPYC), three runs each, in turn.

| option | what still passes | proposal p50, ms | p99, ms |
|---|---|---|---|
| as in 0.3.0 | a backup from the last ten seconds or so | 1.77, 1.68, 1.73 | 3.46, 3.44, 3.29 |
| **a hole in each log** | the same backups, but only by a tool that skips the hole | 1.79, 1.72, 1.76 | 3.46, 3.33, 3.42 |
| **that, and the lasting counter synced in the background** | such a tool, with a backup from the last 50 ms | 1.77, 1.75, 1.81 | 3.38, 3.29, 3.38 |
| the hole, and that counter synced beside each flush | such a tool, with a backup that lacks only the last commit | 2.30, 2.40, 2.21 | 4.44, 4.38, 3.95 |

The first two changes are kept. The trial of the third is the commit "Try syncing the lasting counter in the background, and beside each commit".

**The hole** (`wal/hole.go`). The store never writes the second block of a log, and records that the block is a hole. A backup holds zeros there, and a tool that writes them back fills it. That needs no clock, and has no window.
The hole lies inside an entry with no number, which earlier releases pass over. They would also ignore a filled hole, and the stamps, so the disk format rose to 7 and they refuse the data. It costs two small writes after each checkpoint, and two syncs at the first start.

**The sync in the background** takes at most a fiftieth of the time, because the counter may share a slow disk with the store. So the window is 50 ms if a sync takes under 1 ms, and 7.5 s if it takes 150 ms.
The benchmark ran it without that bound, which is no cheaper.

**A sync beside each flush** cannot close the window. The counter may reach its disk while the commit is torn, so it may name only the commit before, or it would condemn a sound disk.
Only a sync after the flush closes it, and that is `--sync-rollback-counter`.

**The logs' times** were designed in two forms, and not built. Each would also condemn sound disks, and for causes that strike every node at once:

- *A log that was written after the reboot has been restored.* A clock that steps back at a reboot makes every disk look so. And a start writes to both logs (`wal.Begin`) before it can record anything, so one that is killed does too.
- *A log that was written long after its last commit has been restored.* That needs no second clock. But a disk that hangs and then loses power, a clock that jumps ahead, or that same killed start leaves the very same times.

Neither would see a restore beneath the file system, which brings the times back too.

### What was seen

With `dd`'s way of writing, 0.3.0 gave 20 second winners, and the hole refused all 20 in three runs of three, even with the lasting counter put back too. With nothing restored, all 20 rivals lost.

A second scene wrote back only the blocks that differed, and cut the power of the counter's own file system too. Release 0.3.0 gave 20 second winners when the power failed 0.1 s or 5 s after the decisions.
Now all were refused, in seven runs with waits of 0 to 1 s. A wait of 0 is inside the window, and was probably caught because a sync of an idle node follows its first commit at once.

### A sound disk must keep its hole

`TestOnlyARestoreFillsTheHoleOfALog` shares the logs' blocks with a copy, writes past the holes, defragments, and mounts again, on ext4, XFS and Btrfs under Linux 6.18.
As we understand XFS before Linux 6.6, it writes back all of a large page, and could so fill a hole of a file that shares blocks. We had no such kernel, so there the hole is ignored unless the file system is ext4 or Btrfs.
It is also ignored if the rollback counter shows the store to be current. A running store whose hole is filled records that within a second, and goes without until its next start.

The power was also cut under real nodes on fourteen set-ups of ext3, ext4, XFS, Btrfs and overlayfs, with blocks of 1 to 16 KiB. Reads, reflinks, snapshots, defragmenters and an upgrade condemned no disk.
But `fallocate` on the logs of a stopped node did, after a reboot, on most of them, and so did a deduplication against a backup on XFS. Release 0.3.0 minded neither.
So a clean stop now records no holes. That loses nothing: its checkpoint has all that the logs held, and an earlier manifest brings its own record back (`TestAHoleMayBeFilledAfterACleanStopUnlessThatIsUndoneToo`).
Such a tool still condemns a disk if it runs after a crash or in the second before one, and the machine reboots before the next start.

### What still passes

A restore passes if all of these hold: the tool truncates nothing, skips the hole and sets no times, and the backup lacks only commits from the last window before the loss of power, or the lasting counter is restored too. `dd conv=notrunc,sparse bs=4k` is such a tool, and gave 20 second winners of 20 once the counter was restored too. `rsync --inplace` is not, even with `--sparse`.
Every byte and every record of the file system, but for a time, is then as if the power had failed at the moment of the backup. Where there is no hole, as on ZFS or with blocks of over 4 KiB, only the counter guards.

### Wrong guesses

- *"To show such a restore, each commit must change the file system's records."* It is enough that the restore changes them.
- *"A second sync at the same moment is nearly free."* On one disk it added 0.55 ms to the median.
