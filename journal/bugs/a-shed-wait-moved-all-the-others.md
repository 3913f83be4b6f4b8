# One shed wait made the Go client move all the others

**Found by** a rerun of [an earlier case](go-waits-that-are-shed-spin.md), from a model-run test of the clients.

**How it showed.** With 12,000 waits on three nodes, the client still took 1.3 cores in two runs of three.

**Cause.** A node shed a wait, and another answered the read that took its place. That made the first a suspect, so the client sorted its thousands of requests and sent them to the next node, which was then full too.

**Fix.** A wait that a node has no room for raises no suspicion.

**Test.** `TestANodeThatShedsAWaitKeepsThoseThatItHolds`. **Cost.** None.
