# nginx keeps its connections to a frozen node

**Found by** a tester of the clients. **It is open.**

**How it shows.** For ten seconds after a node has frozen, nginx may send it a request down a kept connection, and that gets no answer.

**Cause.** No handshake is needed there, so nginx's timeout for connecting does not apply.

**What was tried.** To keep an idle connection for only 3 s. Bursts of 400 calls, 4 s apart and with no fault, then paid for new handshakes: 647 of 2,800 were late, in place of none.
That was worse, and was undone. The packages [hedge such a request](one-lost-request-stopped-all-calls.md).

**Test.** `TestKnownIssueNginxKeepsAConnectionToAFrozenNodeForTenSeconds`. **Cost.** None, since the try was not kept.

## With TLS passed through

nginx now gives each connection to the next node, frozen or not: `TestKnownIssueNginxGivesConnectionsToAFrozenNode`. We tried `max_fails=1` with a `proxy_timeout` of 1 s, and three connections of nine still went to the frozen node.
Its kernel accepts them, and nginx's stream module counts only a failure to connect.
