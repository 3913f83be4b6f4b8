# A full disk stayed full of what the node no longer needed

**Found by** the review of 0.1.0.

**How it showed.** One flipped bit on a half-full disk: the node set its store aside, filled the disk with the new copy,
and never came back. And a full node that had handed seats over to new nodes never deleted their records.

**Cause.** Only an operator removed damaged files. Storing a map and discarding a group both needed the whole reserve of
256 MiB, and no replica could be stopped while a flush waited for room.

**Fix.** A node whose disk is full removes its damaged files once, in every group, the other nodes that vote and have a
full copy are a majority; the files then hold the last copy of nothing (`node/repair.go`). The map and a discard need only
32 MiB, and a flush that waits for room lets replicas stop.

**What is left.** A compaction frees its input only once it has written all of its output. Discarding a quarter of 78 to
322 MiB took 56 to 137 MiB more for a moment, and a node with 95 MiB free once filled its disk that way. So compactions now run
side by side only with 256 MiB free for each, which brought the 137 down to 89. The first of them cannot be made smaller, since
the newest tables span all groups. [That was fixed later](room-to-make-room.md).

Pebble's `Excise` was tried before the compaction. It frees only tables that hold nothing else, which those never are: in that test the files had 4.37 MB
before and after, though Pebble's count of live bytes fell. These ways were considered, and not tried. Holes punched in a live table would
read as damage to the scrub, and to 0.1.0. A table for each group would make each flush 200 files. A file of ballast, to be deleted first, would work on a disk that others have
filled, for 130 MiB on every node; an operator can keep one.

**Tests.** `TestANearlyFullDiskHasOneCompactionAtATime`,
`TestDamagedFilesThatFillTheDiskAreRemovedOnlyOnceAMajorityHasFullCopies`,
`TestANodeWhoseDiskIsFullDiscardsTheSeatsThatItHasHandedOver`.

**Cost.** On a full disk the damaged files are gone before the node has caught up. Without such a majority, or with under
32 MiB free for a discard, an operator must still make room. With under 512 MiB free, one compaction runs at a time.
