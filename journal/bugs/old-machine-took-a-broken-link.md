# An old machine took a link that had just broken

**Found by** a model-run test of the core.

**How it showed.** The old machines of three moved nodes were switched on, and a fourth node lost its links with their successors for 3 s. The old machines fenced those, and only a recovery was left.

**Cause.** Each node turned a second process away only while it had a link with the first, and one link is enough for a claim.

**Fix.** While any neighbour turns a process away, it opens no link with another, and takes only those that dial it (`peer/arrival.go`).
At first that ended with the process's first link, which a test showed to be wrong: old machines link with each other.
To accept only a process that can be dialled would have kept out every restarted node whose name still resolves to its old address.

**Tests.** `TestAProcessThatOneNeighbourTurnsAwayTakesNoLinkWithAnother`, `TestAProcessThatIsTurnedAwayTakesLinksOnceItIsDialled`.

**Cost.** If a neighbour is silent, a new process waits up to 250 ms for its first link.
