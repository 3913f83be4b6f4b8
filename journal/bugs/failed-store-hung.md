# A node hung when its store failed, or its disk hung

**Found by** the review of 0.1.0.

**How it showed.** A slow disk stalled commits, and then failed one call: the node neither opened its store again nor
exited, with `/livez` at `200`. And `SIGTERM` did not end a node whose disk had hung, so others went on waiting for it.

**Cause.** Only a compaction ends Pebble's write stall, and none succeeds once the store has failed. A node that was
stopping waited for its disk without limit, and kept its links meanwhile.

**Fix.** The store holds commits back itself, and stops waiting when it fails or closes (`awaitCompactions`). A fatal
failure is reported before the store is closed. A node that stops ends its links first, and gives its store 10 s. The
process exits 14 s after `SIGTERM` whatever it waits for. To the protocol that is a crash.

**Tests.** `TestACommitThatWaitsForCompactionsEndsWhenTheStoreFails`, `TestANodeStopsThoughItsDiskHangs`.

**Cost.** A node whose disk needs over 10 s to close exits with code 1. A process that the kernel holds in a call to
the disk may linger, but its links and ports are closed.
