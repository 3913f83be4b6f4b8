# A stranger took a node to 3 GiB

**Found by** the review of 0.1.0.

**How it showed.** Forty connections without a credential each sent a TLS record but for its last byte, and then those bytes. Each record held
a thousand HTTP/2 requests.

**Cause.** The watch on memory counted bytes beneath TLS, so forty bytes began all that work with no check. The last byte of a
request's headers, or of a certificate, can do the same.

**Fix.** Input is also metered above TLS, in every protocol (`server/input.go`). Each read has a least weight, one that may end a request's
headers weighs as much as they do, and each read of a handshake is checked. A connection may begin 16 requests in HTTP/2 until it has shown a credential or is idle again. Large
headers count against the budget. When memory is short every stranger is closed before any caller, and at the limit on
connections a newcomer displaces the oldest stranger. Only 16 handshakes of over 4 KiB may be between their check and the end of their parse:
on a busy machine thousands passed the check together, and took a node to 1,604 MiB.

**Test.** The attacks "completed at once" in `TestNoClientTakesANodePastOneGiB`, `TestOnlyAFewLargeHandshakesAreParsedAtOnce` and
`TestAConnectionBeginsFewRequestsUntilItHasShownACredential`.

**Cost.** A few atomic operations for each read, and a check of memory for about every twenty requests. The bound for many
connections together is still the watch on the process, and all reading pauses while that makes room.
The limit of 16 at first [stalled health checks](health-checks-stalled.md).
