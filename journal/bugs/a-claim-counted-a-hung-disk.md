# A newcomer counted a hung disk towards its claim

**Found by** a tester of the core.

**How it showed.** Of three nodes one had a hung disk, and the other two decided. One of those was replaced by a node that could not reach it. Every proposal then got `503`, until the link was mended.
So it went with five nodes, one dead and one hung.

**Cause.** A node whose disk hangs or is full still serves its records as a voter, and so made up the majority for the claim. The claim ended the old holder's vote.
The hung node could never flush it, so the copy after the claim needed the old holder.

**Fix.** Before its claim an heir counts the holders that are in reach, vote and do not abstain, the old one included. Unless those are a majority, no copy of any other counts (`unfitForClaim` in `node/abstain.go`).
A holder is taken to be well only after half a second on one link, in which it would have said otherwise.

**Test.** `TestAnHeirThatCannotReachTheOldHolderDoesNotCountAHungDiskTowardsItsClaim`.

**Cost.** A hand-over takes at least half a second. A disk that hangs within some two seconds of the claim is not yet known to, and is like a node that dies just after it.
