# Claims that waited for a slow disk kept out those of sound groups

**Found by** a model-run test of [the gate](../one-gate.md), which had brought it in.

**How it showed.** Four callers sent claims of 1,000 names that needed a disk with flushes of 400 ms. Another caller's claims in quick groups got `429` in 16 and 20 tries of 30.

**Cause.** A claim kept its seat in the room while it waited, and the room holds two such claims.

**Fix.** It gives the seat up after 100 ms, unless processors or links are short, and takes one again for its next step.

**Test.** `TestLargeCallsAreBoundedWhileTheNodesAreBusyAndKeepOutNoSmallOne`. **Cost.** A surge of claims may take a little longer to end.
