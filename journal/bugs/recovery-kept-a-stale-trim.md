# A recovery kept a trim that had outrun its chain

**Found by:** a model-run test of [the first fix](trim-outran-its-chain.md).

**How it showed.** In two ways. A recovered chain went on and served its new entries, but every backup and export left them out, and a restore gave their numbers again. And if a survivor had been catching up, the chain gave `410` for ever.

**Cause.** The plan left the trim out of the chain's own group only, while the feed and the export believe any group. It also trusted that a disk with the trim has the batch that the trim kept, but a replica copies markers before records.

**Fix.** A survey names the last batch of each chain, and the plan cuts each trim to the last batch of any disk, once for all groups. Each disk drops the markers that go further, with `Store.TakeBack`. That first waits for the eraser, since a table could otherwise show a record that the totals lack. A recovered cluster also forgets the trims in its ledger and their receipts: one under way would be carried out again, and a receipt would let an import trim without asking.

Two other cures were rejected. To believe a trim only from the chain's own group does not help the lagging survivor. To let the chain go on beyond its trim would need the number of its last entry, which is lost.

**Test.** `TestATrimIsRecoveredInEveryGroupOnlyUpToTheLastBatchOfAnyDisk`, `TestASpanThatIsTakenBackIsEmptyAndTakesNewRecords`, `TestARecoveredChainIsExportedWithoutTheTrimThatWasTakenBack`, `TestARecoveryEndsTheTrimsThatWereUnderWay`.

**Cost.** A survey has a name for each chain. Trimmed entries that only a lagging disk has can come back. `apply` waits for any unfinished erasure if it takes a trim back. A trim that was under way must be repeated, and `verdict books` lists none from before a recovery.
