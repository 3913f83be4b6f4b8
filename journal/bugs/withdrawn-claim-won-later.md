# A withdrawn claim of `once` won later

**Found by** model-run tests of `once` and of the clients.

**How it showed.** A caller hung up, or left a copy of its claim at a frozen node, and withdrew with `204`. When the owner released the name, that claim won. Nobody ran it, and the name stayed in progress for ever.

**Cause.** Beside another's run a withdrawal stored nothing, since the next slot belongs to that run's end.

**Fix.** A withdrawal has [a slot of its own](../withdrawals.md). A begin reads it, and a claim that wins in spite of it is released by whoever finds it. A run that was taken over is withdrawn at its end, since a late copy of its begin could strand the name too.

**Tests.** `TestATokenThatIsWithdrawnBesideAnothersRunNeverWins`, `TestAClaimThatWinsAfterItsWithdrawalIsVoid`, `TestALateCopyDoesNotClaimForARunThatWasTakenOver`, and the searches `waiter` and `superseded`.

**Cost.** A begin reads 17 slots at once, and no longer 16. To be told *in progress* takes one more round trip.
