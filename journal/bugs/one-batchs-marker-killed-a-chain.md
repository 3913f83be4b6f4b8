# The marker of one batch killed an imported chain

**Found by:** a model-run test of [the rule for trims](trim-outran-its-chain.md).

**How it showed.** A chain was trimmed to its head again and again during an export through a distant node. About one export in thirty said that the batch after its last was retired. After the import, every call to that chain got `410`.

**Cause.** A listing reads each slot of which it has only a vote. If a trim has passed that slot meanwhile, the page gets a marker for it alone. The rule that cuts a trim at the chain's last batch did not take that for a trim.

**Fix.** It does now, for imports and restores, and drops such a marker unless a later batch follows. An export also reads such a page again, up to seven times, so that it has the batch which the trim has kept.

**The same mistake elsewhere,** found by reading, and not played on real nodes:

- A replica reads its markers after its records. A trim in between could leave a page with no batch at all, and the imported chain would begin at 1 again. Such a page is read again too.
- A retirement can leave the marker of one slot of a claim, which `import --yes` would order, and every node refuse. An import now orders no such marker.
- A survey of 0.4.0 names no last batches, so a plan took back every trim in silence. It now asks for a new survey.

**Tests.** `TestTheMarkerOfOneBatchIsImportedOnlyBeforeALaterBatch`, `TestAPageWithATrimNeedsTheBatchThatItHasKept`, `TestTheMarkerOfOneSlotOfAClaimIsNotImported`, `TestAPlanRefusesAnEarlierReleasesSurveyOfATrimmedChain`.

**Cost.** An export reads a page eight times if release 0.4.0 has retired one slot of a chain there, or left a chain without a head.
