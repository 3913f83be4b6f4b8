# A retired chain answered a retry after its `410`

**Found by** a model-run test of chains.

**How it showed.** For up to a minute the retry of the last append got its number again, and a guess at the erased value could be tested.

**Cause.** An append was answered from the remembered head, before any slot was read.

**Fix.** A retry that the remembered head would answer reads that head's slot first.

**Tests.** `TestARememberedHeadAnswersNoRetryOnceItIsRetired`.

**Cost.** One read for a round that has such a retry.
