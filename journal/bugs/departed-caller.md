# Requests outlived their connection and their credential

**Found by** the review of 0.1.0.

**How it showed.** A token without rights, since revoked, left a node closing every connection until it was restarted.

**Cause.** In HTTP/1.1 net/http stops reading when input follows a request, so nothing saw the client leave, and closing the
connection ended no request. Health watches, waits and a posted `Cancel` then held their memory for a day or for ever.

**Fix.** Closing a connection ends its requests. Every 5 s a request that lasts asks the kernel whether its client has left, and
checks its credential; the proxy's waits do the first. A posted `Cancel` is refused. Closing no longer relies on a write
deadline, which net/http could clear at that moment, and so block whatever was making room.

A stream of gRPC's reflection was missed at first, and outlived its credential by up to five minutes.

**Test.** `TestARequestEndsWithItsConnectionThoughInputFollowsIt`, `TestARequestEndsWithItsCredential`,
`TestAPostedCancelDoesNotWaitForEver`, `TestClosingDoesNotWaitForAClientThatReadsNothing`.

**Cost.** A timer for each waiting read and each stream. Only Linux tells that a client has left behind unread input; elsewhere
such a request ends with its wait, or when memory is short.
