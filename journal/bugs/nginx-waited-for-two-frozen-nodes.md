# Behind nginx, two frozen nodes kept out the Go client

**Found by** a tester of the clients.

**How it showed.** With two of five nodes frozen, each `PUT` through the shipped nginx took just over 2 s, and `verdict propose` failed nine times in ten.

**Cause.** nginx remembers no failure, and prefers the nodes that hold no waits. So a request spent 1 s on each frozen node. The Go client gives a dial 2 s.

**Fix.** nginx gives a connection 700 ms.

**Test.** `TestNginxCanAnswerInTimeThoughTwoNodesAreFrozen`.

**Cost.** A node that needs longer for a handshake is passed over. Each request still loses 1.4 s while two are silent. HAProxy, which checks its nodes, loses none.
