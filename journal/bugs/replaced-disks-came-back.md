# Replaced disks passed for current when they came back

**Found by** a tester of the operator's tools.

**How it showed.** Each node in turn got an empty volume at its `--data`, and caught up. After a loss of power the machines mounted the old volumes there.
All was said to be well, and a rival won 200 of 200 decided slots.

**Cause.** At the same path, the lasting counter compared only counts of flushes, even of unrelated lineages. The old disk had made more.

**Fix.** A store that does not descend from the voter that the counter names is behind, at any path (`store/lasting.go`).
A lineage syncs its name there before it commits a header that lets it vote; that used to follow in the background.

An honest store could now be condemned by a counter that had missed more starts than the ancestry keeps, or by a kill during an upgrade.
So a store records the values that it was judged by, in the same commit as the finding, and its last commit whenever the counters' places change. None of those counts against it again.

**Tests.** `TestAnOldDiskIsBehindOnceAnotherHasVotedAtItsPath`, `TestTheLastingCounterNamesAVoterBeforeItCanVote`. For honest stores,
`TestALastingCounterThatIsOlderThanTheAncestryRaisesNoDoubt` and `TestAnUpgradeThatIsKilledBeforeItWritesTheLastingCounterRaisesNoDoubt`. The simulator draws `old-disks-return`.

**Cost.** The first commit that lets a new or behind store vote waits for two syncs of each counter, so a machine's own disk that hangs then stops that node.
One more key in the store, which 0.1.0 ignores. [A disk that was emptied during a downgrade](emptied-during-a-downgrade.md) is now always behind once, whatever its count.
[A counter that cannot be written](unwritable-counter-only-warned.md) has an entry of its own.
