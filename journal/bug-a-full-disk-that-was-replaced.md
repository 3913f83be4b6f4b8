# A disk that was replaced while it was full became a copy

**Found by** a model-run test of the store, as a lead.

**How it showed.** A full disk was replaced by `btrfs replace`. With room again, the store said that it was a copy.

**Cause.** Only a running store recorded new disks, and only with 32 MiB free. A store that waited for room to open recorded nothing.

**Fix.** That record needs only 1 MiB. And a process that waits for room remembers the disks and the unique id of their mount (`store/evidence/volume.go`). While that mount lasts, other disks are no sign of a copy.

**What remains.** Linux has that id since 6.8. A node that is stopped after the replacement, and before it has had room to record it, still counts as a copy.

**Test.** `TestADiskThatIsReplacedWhileItIsFullIsNoCopy`.

**Cost.** None.
