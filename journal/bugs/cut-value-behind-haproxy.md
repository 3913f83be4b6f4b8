# A slot decided part of a value behind HAProxy

**Found by** a model-run test of the front door.

**How it showed.** A caller streamed a `PUT` in HTTP/2 without a length, and timed out. The slot held the first 16, 32 or 48 KiB of its value.

**Cause.** When its caller leaves, HAProxy 2.6 ends the stream to the node normally, wherever the body stands. Without a length, the node took the part for the whole.

**Fix.** A node refuses a forwarded `PUT` without `Content-Length`. The shipped file gives a streamed value its length.
Setting the length after `wait-for-body` was not trusted to be enough, since that wait can also end because the caller has closed its connection.
So such a value takes the way of the empty one, on which HAProxy drops a request whose caller has gone.

**Tests.** `TestAForwardedValueNeedsItsLength`, `TestHAProxyDecidesAStreamedValueWholeOrNotAtAll`.

**Cost.** A streamed value passes through HAProxy twice. Behind the earlier file it gets `400`. A balancer that adds no forwarding header cannot be told from a caller.
