# `accept-loss` waited for two nodes at one address

**Found by** a tester of accepted losses.

**How it showed.** A majority of a group lost its disks, and each node was replaced under a new name at its old address. With the new node running, the `503` asked for the old one, and with the old one for the new. The group never decided again.

**Cause.** Since [a loss does without no majority](accepted-loss-left-a-seat-two-holders.md), a moving seat counted as away unless both its holders were in reach at once.

**Fix.** An old holder does not count once the loss has copied it since the claims, even if it has stopped again (`unfenced` in `node/bypassed.go`). The `503` says to stop the new node meanwhile.

A first fix took the replacement's answer to show that the old node had stopped. Another tester moved the address and left the old node running, and 200 of 200 slots were won twice.

**Test.** `TestALossTakesEffectAfterAMajorityWasReplacedAtItsOwnAddresses`.

**Cost.** The operator swaps old and new nodes, mostly twice, and in one layout five times. As after a start on an empty disk, the old disk must not be run again elsewhere.

**What remains.** [Two heirs at each other's addresses](heirs-at-each-others-addresses.md) still wait.

**Since then.** `accept-loss` [was deleted](../deleting-online-recovery.md), and what was open here went with it.
