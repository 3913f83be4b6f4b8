# A Node owner without a free descriptor lost its claim

**Found by** a model-run test of the clients.

**How it showed.** An action held every descriptor for 6 s. No renewal was sent, though the connections were open, and a rival ran the action again. An action that ended in such a shortage got *not recorded* at once.

**Cause.** The package opens `/dev/urandom` for each key.

**Fix.** If an owner cannot draw a key, it adds a counter to that of its claim. The other three clients need no new descriptor for a key.

**Test.** `TestAnOwnerWithoutAFreeDescriptorKeepsItsClaimAndRecordsItsResult`, for all four.

**Cost.** None.
