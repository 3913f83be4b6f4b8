# Reads that failed at random condemned sound stores

**Found by** a model-run test of the store.

**How it showed.** For 20 s one read in ten failed, on the volumes of all five nodes. All five set their stores aside, though every file could be read afterwards.

**Cause.** [The recheck](failed-reads-condemned-stores.md) read the suspect file whole, which takes hundreds of requests, and any failure counted. The probe that showed the disk to work took a handful.

**Fix.** The recheck narrows a failure down to one sector, which must then fail 16 more times, each between two probes that pass. At no rate of random failure is that likely.
A part of a storage server that is out of reach still looks like a bad sector, and to every node at once. So a node gives its store up at once only if the others hold full copies for a majority of each group,
and otherwise after two minutes. It cannot wait for ever, since rebooted nodes wait for it.

**Tests.** `TestReadsThatFailAtRandomCondemnNoStore`, `TestTablesThatNoNodeCanReadForAWhileAreNotGivenUp`, and as a guard `TestANodeThatCanBeSparedGivesUpATableThatItCannotRead`.

**Cost.** A true bad sector is read some thirty times, not twice. A group that needs that node's empty disk to go on waits two minutes longer.
