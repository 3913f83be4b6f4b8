# A start on an empty directory erased the lasting counter

**Found by** a tester of the operator's tools.

**How it showed.** Five nodes were moved to new volumes. They started once without those, and rightly refused. Rebooted on the originals, they let a rival win 70 of 200 decided slots.

**Cause.** Every start wrote its own lineage over the counter, even one that never voted. Nothing then showed the originals to be old.

**Fix.** A counter that names a voter is left alone until another lineage may vote, or continues that voter and has not been behind since (`store/lasting.go`).
So after a reboot the real directory also counts again, however much the empty one wrote.

**Tests.** `TestStartsThatNeverVoteLeaveTheLastVoterInTheLastingCounter`, `TestTheLastingCounterFollowsAVoterThatHasGivenUpItsSeats`.
The simulator draws it, and finds `last-voter-overwritten`.

**Cost.** The counter does not follow a store that is behind until that has caught up in some group. Such a store records its own doubt. The file's format is the same.
