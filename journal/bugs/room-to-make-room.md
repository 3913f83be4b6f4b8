# A full node needed room to make room

**Found by** the review of 0.1.0. It was a known issue.

**How it showed.** A full node had handed seats over, and stayed full and without a vote. That took a disk of under 200 MiB, or one that others had filled.

**Cause.** A table holds all groups, so freeing one meant writing the rest again, for up to 50 MiB. Storing the map and the discard also asked for 32 MiB, though each is one small commit.

**Fix** (`store/runs/hollow.go`). If less than twice a table's size is free, the node punches holes where its discarded groups lie. That needs no room, and the table is written again once there is some.
It waits until no reader has a view from before the discard. The scrub passes over discarded groups, and an erasure that cannot read them writes the table again. The small commits need 1 MiB.

**Options.** A file of ballast would take 50 MiB on every node, and whatever filled the disk would take that room as it was freed. Smaller tables would help only small disks, and not those that are stuck already.

**What remains.** Outside Linux, or on a file system without holes, the table still needs its room. A start needs 32 MiB, as before.

**Tests.** `TestADiscardNeedsNoRoomToMakeRoom`, `TestATableWhoseDiscardedPartWasFreedIsSound` and `TestAHollowedTableIsReadScrubbedAndErased`.
The first replaces the known issue's test, which counted the lengths of files in memory. It counts real blocks, and leaves less to spare beside a group.
A real node with 3 MiB free of 400 discarded none of its seats before. Now it discarded 57, and had 34 MiB free 11 s later.

**Cost.** None while there is room. The scrub no longer reports rot in records that were discarded.
