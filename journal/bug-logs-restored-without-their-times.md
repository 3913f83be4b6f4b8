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
If it does not, or `chown -R` follows, [a hole in each log and the lasting counter](logs-restored-without-a-truncation.md) show it.
