# Going back to an earlier rollback counter marked sound disks as behind

**Found by** a tester of the core.

**How it showed.** Five nodes were restarted with another `--rollback-counter-dir`, and later with the first again. All called their disks behind, and the cluster refused until `accept-loss`.

**Cause.** `judge` took a counter of another lineage for proof of an old copy, even if the store descended from the commit that it named.

**Fix.** Such a counter is no evidence, and the standing is unknown, as with no counter at all. It is never current, since the counter missed the later commits. A copy that lacks the commit is behind as before,
and the seal and the lasting counter still have their say. The ancestry keeps only 64 starts, so the store notes apart the last 1,024 lineages whose counter went out of use.

**Tests.** `TestACounterThatIsTakenIntoUseAgainIsNoEvidence`, `TestACounterThatIsTakenIntoUseAgainStillExposesACopyThatLacksItsCommit`.

**Cost.** One more key in the store, of some 12 KiB at most, which 0.1.0 ignores. A copy that was made after the counter went out of use is now judged as with a new directory; the old counter had caught it by chance.
A counter that comes back after more changes or losses of the counter than that, as in reboots, [still marks the disk as behind](a-counter-out-of-sight.md#what-remains).
