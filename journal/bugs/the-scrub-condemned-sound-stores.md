# The scrub condemned sound stores

**Found by.** A model-run test of the store.

**How it showed.** With no fault, after one retirement in a young cluster, every node called its store damaged and set it aside. The cluster needed a recovery.

**The cause.** An erasure shortened the idle log, and the store kept the old length. The scrub looked for the end marker beyond the end of the file, rewrote both logs, which shortened one again, and took its second failure for damage.

**The fix.** The length is kept up to date, and the check no longer uses it: it looks for the marker where the file ends, as a start does. The other verdict that rested on bookkeeping was a group's digest,
which is added up over many snapshots while writes and cuts go on. A difference there now only raises a suspicion, and the group is read afresh from one snapshot before it counts as damage.

**The test.** `TestTheScrubFindsNoFaultInALogThatAnErasureHasShortened`. No slip in the digest is known, so the second reading has only the tests of real damage.

**The cost.** A damaged group is read twice.

## What remains

A filter or an index that has changed in memory still counts as damage. A replica may have taken a stored slot for new by it, and overwritten a vote, so that disk must not vote before it has caught up.
