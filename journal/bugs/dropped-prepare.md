# A replica dropped requests that only it could answer

**Found by** the review of 0.1.0.

**How it showed.** With few readers and a burst of requests, a sound replica's promise came most of a second late, and a call was refused.

**Cause.** A replica whose reads are a quarter of a second behind drops what needs the disk, since the others will be quicker.
In a bare majority there are no others, and the proposer asks again only after half a second.

**Fix.** While the group has no majority without this replica, a peer's request may queue for as long as a call lasts (`reader.add`).

**Test.** `TestAPrepareWaitsBehindSlowReadsIfTheGroupNeedsThisReplica`.

**Cost.** Up to 1.5 s of requests wait in memory behind a slow disk, in place of 0.25 s.
