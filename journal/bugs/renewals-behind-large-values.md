# Large values held up a Go client's renewals and pings

**Found by** a model-run test of the clients.

**How it showed.** An action proposed or read 2,000 values of 64 KiB over a link of 50 Mbit/s. Its claim of 6 s ran out, and it ran twice at once.
And the proxy's `/readyz` said 503 in a healthy cluster, while a rate limit paced three batches.

**Cause.** The records of `once` passed the client's queue, but shared its one stream to each node. A window counts calls, so 16 MiB could stand before a renewal, or before its reply.
The probes of `Ping` did not even pass the queue.

**Fix.** The client has three lanes, which share no stream: for ordinary calls, for small records of `once`, and for large ones (`client/lane.go`). They replace the second window and the order of the queue.
To reorder what is sent would not have helped against large replies. After 200 ms without an answer, `Ping` asks in the lane of small records too.

**Tests.** `TestALiveOwnerKeepsItsClaimBehindItsOwnLargeValues`, `TestPingDoesNotWaitForTheClientsOtherCalls`.

**Cost.** A client that uses `once` has up to three connections to a node. A lane's first record after an idle minute waits for a handshake, or for 200 ms if that node is frozen.
