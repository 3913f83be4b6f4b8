# A turn for parsing was kept, or awaited, too long

**Found by** reading; whose is not recorded.

**How it showed.** By reading, and then over pipes. No attack over TCP has shown it, since a new socket has room for all that a handshake writes.

**Cause.** Only 16 handshakes are parsed at once, at each port. At the client port a handshake kept its turn while it wrote, so
sixteen clients that did not read could have held them all for 10 s. At the peer port a connection that had been closed still waited for its
turn, and was then parsed. The newcomer that had displaced it waited as long, and so did a node that was stopping.

**Fix.** A write ends the turn, as a read does. The wait for a turn ends when the connection is displaced, or the node stops.

**Tests.** `TestAClientThatDoesNotReadHoldsNoPlaceForParsing`, `TestAStrangerThatIsClosedWaitsForNoTurn`.

**Cost.** None.
