# `retire --slot` cut a chain or an election

**Found by** a model-run test of chains.

**How it showed.** An administrator retired the slot of a chain's head. Most nodes then called the chain retired, one gave the erased value, and an append revived it. After restarts, appends, earlier entries and campaigns got `410` for ever.

**Cause.** An order could name any stored slot, and only those of claims were guarded.

**Fix.** The check that keeps a long log of `once` whole also refuses one slot of a chain. An export of 0.4.0 may have such a marker, which an import restores only where it deletes nothing.

**Test.** `TestNoOrderRetiresOneSlotOfAChainOrAnElection`.

**Cost.** One entry cannot be erased alone. Trim the chain past it.
