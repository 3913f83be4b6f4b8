# `accept-loss` waited for two nodes at one address

**Found by** a tester of accepted losses.

**How it showed.** A majority of a group lost its disks, and each node was replaced under a new name at its old address. With the new node running, the `503` asked for the old one, and with the old one for the new. The group never decided again.

**Cause.** Since [a loss does without no majority](bug-accepted-loss-left-a-seat-two-holders.md), a moving seat counted as away unless both its holders were in reach at once.

**Fix.** A leaving node does not count while a later one answers at its address (`displacedBy` in `node/bypassed.go`). That shows as much as starting it there on an empty disk, which is the way on for any other.
Where an old node must still be started so that the heirs can claim, the `503` says to stop the new one meanwhile.

**Test.** `TestALossTakesEffectAfterAMajorityWasReplacedAtItsOwnAddresses`.

**Cost.** None. As after a start on an empty disk, the old disk must not be run again elsewhere.
