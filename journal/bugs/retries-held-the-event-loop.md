# Thousands of retries held the event loop, and an owner lost its claim

**Found by** `TestAnOwnerKeepsItsClaimAndRecordsItsResultAheadOfItsClientsOtherCalls`, on a busy machine.

**How it showed.** With 6,000 other calls under a rate limit, and the whole test on one core, the owners in asyncio and Node were taken for dead, and a rival
took the run over.

**Cause.** Records of `once` have their own connections, but share the event loop. Every call that was due was tried again in the same turn, and a renewal takes
several turns.

**Fix.** The other calls take at most 64 steps in a turn (`Turns`). Records have their own 64.

**Tests.** That test, under `taskset` on one core: asyncio, Node and Node behind the proxy fail without the fix, and all pass with it.

**Cost.** A call may wait some turns behind others that are due. Not timed.
