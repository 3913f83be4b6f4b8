# A hand-over stalled groups, and could hide a vote

**Found by** the review of 0.1.0.

**How it showed.** One reboot during a change of members stopped groups until an operator vouched. So did three claims that crossed, with no
fault at all. And two rollbacks just after a claim lost what had been decided since the new holder's last copy.

**Cause.** A claim ends the old holder's vote before the new one can vote, and nobody copied the old disk afterwards. For that time the seat
counted as empty where a majority was needed, and as copied where every seat was.

**Fix.** After its claim the new holder copies the old one too, and then counts as that disk would, in its own catch-up and in the others'
(`replica/succession.go`). A node that gets its seat back inherits its own disk. That is sound only if nobody has voted in the seat in between.
A flag in the map could say that the seat was never sent elsewhere, but would give up on every seat that was, though most such nodes never came.
It would also miss an old holder that is rolled back after the copy. So each replica remembers which incarnation the present term replaced, and a
catch-up takes the greatest that its sources remember.

The simulator then found a group that no `vouch` could cure: the rebooted disk was an old holder's, which no longer heeds one. A word for the new
holder now covers both disks, [if it names both](vouch-covered-another-disk.md).

**Tests.** `TestARebootWhileASeatChangesHandsNeedsNoOperator`, and the stories `an_heir_...`. The checker requires that a change ends with every
machine up, also with `--redirect` and `--crossing`, and finds seven planted bugs named `heir-...`. Two rollbacks during a change, at five replicas, are only sampled.

**Cost.** One more source in a new holder's last copy, and some 20 bytes in a header or a page for each seat that has changed hands. 0.1.0 reads both, but
does not keep them up, so nothing is inherited in a group with such a node. A catch-up among rebooted disks now waits for a seat's old holder too.

**Since then.** [A newcomer that is removed after its claim](removed-newcomer-counted-as-dead.md) and [`--trust-disk`](trust-missed-a-hand-over.md) have entries of their own.
