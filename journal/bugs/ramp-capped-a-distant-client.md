# The packages capped a distant client's batches

**Found by** a model-run test of [an earlier fix](a-burst-of-once-calls-downed-haproxy.md), with no fault.

**How it showed.** A Python client, 150 ms from an idle cluster, made 300 calls of `once` a second. Of 7,500, over half timed out, and 351 runs stayed open.

**Cause.** Only 32 batches could be open until 250 ms had passed, however long the load lasted. That is 32 in each round trip.

**Fix.** A balancer needs handshakes only while the number of open batches rises. So all three packages now limit that rise, to 32 in 250 ms, and a batch that ends gives its place to the next.
After a pause it starts from 32 again. Waits use the same code. Their room has always grown, so they had no such cap.

Room that grows with each answer was not chosen: a busy client whose batches stall would then open all that room anew in every 250 ms.

**Test.** `TestADistantClientOpensAsManyBatchesAsItNeeds`. In the first case all 7,500 calls now succeed, within 0.9 s. In three runs of the burst behind HAProxy, renewals stayed at most 2.3 s apart.

**Cost.** A long burst keeps more batches open than it did, and so more of a balancer's connections. That was [a bug, and is mended](a-long-burst-downed-haproxy-again.md).
