# A half-done merge ate the reserve

**Found by** a model-run test of the store.

**How it showed.** Clients filled three disks of 450 MiB, and stopped. `verdict retire` then stored no marker, and no node voted again, even after a restart.

**Cause.** A merge went on as long as its next table fitted on the disk. A checkpoint is one file, so a merge of checkpoints frees nothing before its end. It stopped with less free than a commit needs even with the loan.

**Fix.**

- No step of a merge takes from the reserve, and a merge begins only if one file of each input fits too.
- For disks that are stuck already, an order's loan reaches at least a quarter of what is free. A renewal lends no more, or retrying clients would drain the disk.
- A node that had filled before the others spent its whole loan within a second, on copying what it had missed. That showed in three of four runs with disks of 2 GiB, after the first fix.
  On borrowed room, a voter now takes a large page only if that brings a retirement.
- An erasure asked for room for the whole of a table, and stopped at the first that had none. It now counts what would remain, and goes on to the other tables.

A discard that needs room to make room, which was [fixed later](room-to-make-room.md), has another cause: a table is written again before it is deleted. The reserve now stays free for that.

**Tests.** `TestAMergeLeavesTheReserveAlone`, `TestAMergeOfCheckpointsBeginsOnlyIfItCanEnd`, `TestAnOrderGetsALoanThoughHalfOfTheReserveIsGone`, `TestAFullNodeDoesNotSpendItsLoanOnWhatItMissed`, `TestAnErasureNeedsRoomOnlyForWhatItKeeps`.

**Cost.** The last few hundred MiB of a filling disk stay unmerged, so a look-up asks some ten more filters.
