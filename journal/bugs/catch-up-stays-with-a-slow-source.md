# A catch-up stays with a source whose reads are slow

**Found by** a tester of the core.

**How it shows.** Five nodes had four groups and 240,000 slots, and each read of one node's disk took 20 ms. An emptied node that reached that one first had 110,000 records after 63 s.
With quick reads it had all after 3.2 s. Decisions went on. It did not show with 200 groups, nor with reads of 200 ms.

**Cause,** from reading `node/copying.go`. A fetch leaves its source only when a page takes over a second, and nothing compares the sources that answer in time.

**Fix.** A source is slow once its pages have taken over a quarter of a second each, for a second. A copy then leaves it, although each source has its own
cursor, so that the scan begins again. [That has kept copies from ending](copy-changed-its-source.md), so the copy leaves only for a source that is not slow, or eight times as quick.

**Test.** `TestACatchUpLeavesASourceWhoseReadsAreSlow`.
