# A watch of the Go client took every descriptor in an outage

**Found by** a model-run test of the clients.

**How it showed.** While packets to the nodes were dropped, one `Watch` held 4,096 sockets after 39 s.

**Cause.** `net/http` goes on with a dial after its request has been given up. That dial opened one more socket every 250 ms, without a limit. A handshake with a frozen node had no limit either.

**Fix.** Every dial of the package `stream` ends after 3 s, and holds three sockets at most. A handshake ends after 10 s. The three packages had such limits.

**Tests.** `TestTheDialsOfARequestThatWasGivenUpAreFewAndEnd`, and for all clients `TestAWatchClosesItsConnectionsToAFrozenNode`.

**Cost.** None.
