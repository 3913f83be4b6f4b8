# A quiet Go client was slow to leave a failed node in an overload

**Found by** a review of [the rule for crowds](../the-target-on-fifty-machines.md#a-crowd-multiplies-an-overload).

**How it showed.** With two nodes frozen and the others 600 ms behind, simulated calls took 3.3 to 4.3 s.

**Cause.** A call was repeated at a node only after four times that node's lag, even if the node that had it answered nothing at all.

**Fix.** A call moves once its node has died, or has owed the answer to a ping, and sent nothing, for a quarter longer than the other lags. The longest call now takes 1.1 to 1.7 s, by the moment of the freeze.
With sound nodes that lag by 0.4 to 1.6 s, 100 calls make 114 to 120 requests, as before. A further ping for each late call gained nothing, and made that up to 139.

**Test.** `TestAQuietClientSoonLeavesAFailedNodeInAnOverload`.

**Cost.** A node that falls far behind the rest has its calls repeated at one of those.
