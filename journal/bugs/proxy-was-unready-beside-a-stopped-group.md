# The proxy was unready at random beside a stopped group

**Found by** a model-run test of the clients.

**How it showed.** With three nodes of nine down, 5 of 50 requests for the proxy's `/readyz` got `503`.

**Cause.** `Client.Ping` kept to the group of one random slot.

**Fix.** Until it has an answer, it tries one more slot every 50 ms, up to 64.

**Tests.** `TestAPingSucceedsBesideAGroupThatHasStopped`.

**Cost.** A ping that takes over 50 ms makes a few more probes. If nearly all groups have stopped, it can still miss the others.
