# Two sets of records could be made to have one digest

**Found by** the review of 0.1.0.

**How it showed.** Wagner's algorithm finds two sets of 128 records with equal digests in a few seconds. If one replica held just the first beyond
what they shared, and another just the second, each took the other's copy for complete, and sent nothing. To use that, one had to know each record to
the byte, its time included, and decide which replicas missed which writes.

**Cause.** Digests and sketches are short, unkeyed sums of hashes, and a copy believed them in three places: equal digests, the difference of two
sketches, and the digest by which a cursor names a set.

**Fix.** They still find the difference, and none is believed alone.

- Each group also keeps an `iblt.SetHash`, which is LtHash with its published parameters: 2 KiB, no key. A summary carries its SHA-256, the *check*.
  The source applies the difference that it has read, or none, to its own set hash, and leaves records out only if that gives the caller's check.
  Otherwise it follows its log or scans, as it does for any difference that it cannot read.
- A cursor also names a commit of its source, by the lineage that each Open draws at random. A store remembers where its last 64 lineages ended, and honours
  the cursor only if it descends from that commit. So the change log needs no set hashes, and keeps its format.

A key would have to be shared and changed. A random part in each record would miss promises and imports. A catch-up without sums would copy the whole
store at each reboot.

**Beside 0.1.0.** Format and protocol are still 4. That release ignores the two new kinds of key, and a set hash that it has left behind is made again.
It takes a summary with a check for that of an empty replica, which is safe, and the fetch that follows such a probe is sent as it knows it. Its own
summaries get cursors that it can read. So a pair of replicas is protected once both are upgraded, and a cursor from before has moved, as it does at the end of the next copy.

**Tests.** `TestACopyLeavesNothingOutThoughTwoSetsOfRecordsShareADigest` and `TestACursorIsNotHonouredByAnotherHistoryWithTheSameDigest` use the sets
that the search found. `TestACopyLeavesNothingOutThoughTwoSetsOfRecordsShareASketch` forges the sums. The simulator draws no collisions.

**Cost.** About 1.2 µs of a node's processor for each decision (`-bench FlatOut`: 10.8 against 9.7), where a node spends about 100 in all as deployed. Each group
takes 2 KiB more, and each summary 33 bytes. The first start on data of 0.1.0 reads every record, which took 1.2 s for a million in memory. While a source
is still of 0.1.0, each probe of a group that has been written leads to a fetch. Such a source also sends one page, of up to 256 records, that may not be
needed: once for each group, if the caller has no cursor, or one from before the source went back to that release.

**What it rests on.** A record's own hash still has 128 bits. Two single records with one hash would take some 2^64 runs of SHA-256, or 2^60 for
hashes so near that their streams in the set hash overlap. The user of those would have to place them as above.

## What remains

Where either replica runs 0.1.0, the sums are still believed alone: for equal digests, for the records that a sketch picks, and for those that a copy passes by as it follows the log.
A source of 0.1.0 cannot be changed. For a caller of 0.1.0 a source could ignore the summary, and scan the whole group at each catch-up of an upgrade, but would still have only a digest
to know that caller's cursor by. `TestKnownIssueCraftedRecordsAreLeftOutOfACopyToTheFirstRelease`

**Since then.** Nodes [no longer talk to those of 0.1.0](../breaking-the-formats-once.md), which ends the part that was open.
