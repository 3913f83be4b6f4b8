# A Python deputy's first renewal came too late

**Found by** a model-run test of the clients.

**How it showed.** An action held the interpreter's lock from its start, and a rival ran it again. That took a time of 1 s at 80 ms from the cluster, or one of 6 s while others used up the identity's rate.

**Cause.** [The deputy](pythons-global-lock-stops-renewals.md) was not told that the claim had won, so it first read that slot, which is an ordinary call.
And it connected only when it had to renew: once for the read, and then again for the record.

**Fix.** The parent tells it of the win before the action begins. It connects 5 s before it may have to renew.

**Test.** `TestAPythonDeputyConnectsBeforehandAndRenewsWithoutARead`.

**Cost.** With a time of under 30 s, one more connection to each node.

## What remains

If another thread takes the lock between a claim and its answer, the deputy must still read the slot, and a rate limit can hold that up.
It cannot propose the claim itself: the parent might then report that nothing was sent, for a claim that has won.
