# A disk that was replaced while it was full became a copy

**Found by** a model-run test of the store, as a lead.

**How it showed.** A full disk was replaced by `btrfs replace`. With room again, the store said that it was a copy.

**Cause.** Only a running store recorded new disks, and only with 32 MiB free. A store that waited for room to open recorded nothing.

**Fix.** That record needs only 1 MiB. And a process that waits for room remembers the disks and the unique id of their mount (`store/evidence/volume.go`). While that mount lasts, other disks are no sign of a copy.

At first that knowledge ended with the process, so a node that was stopped before it had room still counted as a copy. A store that fails to open, or closes on a full disk, now writes it beside both counters.
The note names the first disks and those that replaced them within one mount, so it holds after a reboot too. A mirror that still has one of the first disks is not noted, or its other half would pass once it was split off.
The next opening removes the note.

**What remains.** Linux has that id since 6.8. The node must have seen the old and the new disks under one mount.

**Tests.** `TestADiskThatIsReplacedWhileItIsFullIsNoCopy`, whose openings now share no memory, and `TestAFullDiskThatWasReplacedIsNoCopyAfterARebootAndItsCopyIs`.

**Cost.** A small file beside each counter, while the store cannot open.
