# A witness with a hung or full disk lost its proof at a restart

**Found by** a review of [the last fix to the stamps](a-snapshot-suspended-the-stamps.md), which left it as a known issue.

**How it showed.** A node's disk hung while another's machine was snapshotted and went on deciding. The first node restarted, the second was reverted, and a slot got a second winner.

**The cause.** The stamps that the store could not take were only in memory. And a node whose store did not open showed no stamps at all.

**The fix** (`host/witness.go`, `evidence/proof.go`). Such stamps also go into a file beside each of the two counters: one outlasts a restart, and the other a reboot. Each file has a writer of its own, since one may be on the disk that hangs.
A file gets its 4 KiB at the start, and is written in place, so it needs no room when the disk is full. A node that starts shows these stamps before its store opens, in a greeting that names no disk of its own, and which 0.4.0 reads too.
Once the store has them, the files are cleared.

No rule of `stamps.go` changes. Any stamp that was ever heard was durable at its owner, so a file that is old, restored or another disk's disproves no honest disk. Each stamp has its own checksum.

**Rejected.** Always keeping the files up to date would make a node with an emptied disk a witness too, for a write and a sync each second on every sound node.

**The test.** `TestAWitnessThatRestartsAfterItsDiskHungStillHasItsProof`, `TestAWitnessThatRebootsAfterItsDiskHungStillHasItsProof`, `TestAWitnessShowsItsProofThoughItsStoreDoesNotOpen`.

**The cost.** Two or three files of 4 KiB for each node. While a flush has taken over a second, or the disk is full, up to two syncs a second of each.

**What no fix can reach.** A machine that reboots while every disk that it has hangs has stored nothing, and is like one that was down.
