# A burst of `once` calls put HAProxy behind, and a live owner lost its claim

**Found by** a model-run test of the clients, with no fault.

**How it showed.** Behind HAProxy, an action of Node's made 2,000 calls of `once` under a rate limit. Its renewals came 4 to 6 s apart in place of 2, and in two runs of three a rival ran the action again.

**Cause.** Each call begins with a batch of reads, and HAProxy takes a connection to a node for each open batch. A thousand handshakes made its health checks time out. It then ended every request, the renewals too, and the retries brought the next thousand.

**Fix.** In all three packages, 32 batches or listings begin at a time. One that has no answer after 250 ms makes room, so a stopped group cannot keep the places. A batch that waits for its turn does not time out while others are answered.
A `maxconn` in HAProxy was not chosen, since one tenant's paced batches would then keep out everybody's.

**Tests.** `TestABurstOfOnceCallsBeginsItsBatchesAFewAtATime`. The first case now opens 300 connections in place of 6,000, and its renewals are 2.0 s apart.

**Cost.** If each takes 250 ms or more, a client begins only 128 batches a second, and so that many calls of `once`. That was [a bug, and is mended](ramp-capped-a-distant-client.md).
