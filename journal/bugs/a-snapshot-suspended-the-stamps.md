# Taking a snapshot suspended the stamps

**Found by.** A model-run test of the core.

**How it showed.** The volumes of an idle cluster were frozen for a few seconds and snapshotted. Two witnesses stayed in touch for 20 s more, and yet exposed nobody after a revert. Twenty slots got a second winner.

**The cause.** After a commit of stamps alone, a node paused for twenty times as long as that commit had taken, up to 40 s. The freeze held up just that commit.

**The fix.** The book is saved at most a second after the last saving began, however long that took. A flush takes it along from three quarters of a second on. Three more gaps of the kind are closed:
a node whose disk is too full to vote saves its stamps from the reserve, down to 8 MiB; a node that stops saves what it has heard; and the pause between two syncs of the lasting counter, which was fifty times one sync, ends after 4 s.
A stop now syncs that counter too.

**The test.** `TestACommitThatWasHeldUpDoesNotSuspendTheStamps`, `TestANodeWhoseDiskIsFullGivesAndHoldsStamps`, `TestANodeThatStopsSavesTheStampsThatItHasHeard`, `TestOneStalledSyncDoesNotLeaveTheLastingCounterUnsyncedForLong`.

**The cost.** An idle node flushes once a second on any disk. With flushes of 250 ms, one lone proposal in four waits behind such a flush, where one in twenty did. A stop waits up to 2 s for a disk that hangs.

## A witness that can store nothing

A model-run test then filled the witnesses' disks to the last byte, and got second winners again. A witness that shows no new stamp is given none, so what it had heard was no proof either.
Such a node now holds stamps in memory, shows them, and stores them once it can. It gives none of its own, so no honest disk can be disproved by that. The checker does not search this case.
`TestAWitnessWhoseDiskHangsHoldsProofInMemoryAndStoresItLater`.

## What remains

That proof was lost if the witness restarted, [which is mended](a-witness-lost-its-proof-at-a-restart.md). Each of the three steps of a proof takes one flush.
