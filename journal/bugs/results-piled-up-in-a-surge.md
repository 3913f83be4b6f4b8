# Results piled up in a surge of `once`

**Found by** a surge of ten times the capacity, on five one-core nodes with mutual TLS.

**How it showed.** Four Go clients began 9,000 runs a second, and recorded 2,500. Some 70,000 actions had run and waited for their record, for up to 17 s. A crash of the caller would have left all of them in progress.
New calls were late until 18 s after a surge of 3 s.

**Cause.** A client had at most 128 KiB of ends in flight, which is 256 small ones, so as not to fill a slow link. Its begins had five windows of up to 2,048. In an overload both take equally long, so the begins got most of the nodes' time.

**Fix** (`client/ends.go`). The window is at least what has been recorded in the last half second, counting 2 KiB for an end at most. The clients then recorded about as many runs as they began, and were normal 11 s after the surge, just after its last call's timeout.

**Test.** `TestTheWindowOfEndsGrowsWithTheirPace`. **Cost.** Many small ends can make a link's queue half a second long.
