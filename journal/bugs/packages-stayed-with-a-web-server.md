# The packages stayed with an endpoint that had become a web server

**Found by** a tester of the clients.

**How it showed.** A node was killed, and a web server took its port. With four nodes up, Java failed up to 99 of 100 proposals with that server's `404`. Python and Node did the same if the connection stayed open.

**Cause.** A rejection that named no cluster ended the call, and cast no suspicion on the endpoint.

**Fix.** It counts as a refusal, so the endpoint is probed and the call goes elsewhere. It ends the call only once every endpoint has rejected it so.

**Test.** `TestAnEndpointThatHasBecomeAnotherWebServerCostsNoCallItsAnswer`.

**Cost.** If one proxy rejects a call for a good reason and another endpoint is down, the call lasts until its timeout. Its error still has the proxy's status.
