# A catch-up slept after its disk had hung

**Found by** the simulator (seed 44721), and traced by the review of 0.1.0.

**How it showed.** A node that was filling an empty disk was ready more than a minute after a hang of 35 s had ended. The simulator showed it too.

**Cause.** Between two fetches a replica waits for two flushes, and took their length from the last one: the one that had hung.

**Fix.** The estimate is at most half a second (`reachedEnd` in `internal/node/copying.go`).

**Test.** `TestAFlushThatHungDoesNotPutOffTheNextFetch`.

**Cost.** On a disk that is slower than that, a second seat may send some records that the first has sent.
