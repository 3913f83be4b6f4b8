# A Node program could not exit beside a dead machine

**Found by** a model-run test of the clients.

**How it showed.** With one endpoint that dropped packets, the process lasted for 133 s after its last call, even after `close()`.

**Cause.** A socket that is connecting holds the event loop in spite of `unref`, and destroying its session only waits for it.

**Fix.** `close()` destroys such a socket, and any dial is given up after 3 s.

**Tests.** `TestANodeProgramExitsThoughAnEndpointDropsItsPackets`.

**Cost.** Without `close()`, such a program still lasts for up to 3 s.
