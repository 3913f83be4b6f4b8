# Reads waited in turn for a recovery's bridges

**Found by** a model-run test of the fixes to recovery.

**How it showed.** A recovered cluster had not been opened, and most of its nodes were down. A batch that read 20 long logs of `once` took 7 s to be refused, against the 2 s promised.

**Cause.** A read waited up to 500 ms for its log's bridges while its rights were checked. One goroutine checks all the calls of a batch or a connection, so the waits added up, and held up proposals too.

**Fix.** That goroutine only begins the bridging. A read that has to wait does so on a goroutine of its own.

**Test.** `TestTheReadsOfABatchDoNotWaitForEachOthersBridges`.

**Cost.** Each read compares one more string of the map.
