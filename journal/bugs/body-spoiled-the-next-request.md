# One request's body got later requests refused

**Found by** a model-run test of the front door.

**How it showed.** After a body with the lines `content-length:` and `transfer-encoding:`, every chunked request on that connection got `400`. Behind HAProxy those were other tenants' gRPC batches.

**Cause.** The guard against two lengths read bodies as headers, and its alarm lasted as long as the connection.

**Fix.** `edge/framing.go` follows where each request begins and ends, and judges a request by its own headers. If `net/http` has read ahead of it, that request is the connection's last.

**Tests.** `TestAValueThatLooksLikeHeadersSpoilsNoRequest`.

**Cost.** None: a body with a length is no longer searched.
