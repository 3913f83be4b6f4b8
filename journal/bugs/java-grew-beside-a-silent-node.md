# A Java client grew for as long as a node was silent

**Found by** a tester of the clients.

**How it showed.** With one node frozen, a client that made ten calls a second went from 23 descriptors to 41 in 100 s. Only a collection gave them back.

**Cause.** Each probe that timed out replaced the endpoint's `HttpClient`, to be rid of a silent connection. Java 17 cannot close one, so it kept a thread and two descriptors. That happened every 10 s.

**Fix.** The JDK times out the first probe of an `HttpClient` itself. If it has thereby closed the connection, the `HttpClient` works and holds no silent one, and is kept.

**Test.** `TestAJavaClientDoesNotGrowWhileANodeIsFrozen`.

**Cost.** A new `HttpClient` that has died is given up after 13 s, in place of 10. One whose connection was made and then fell silent, or leads to a node that cannot serve, is still replaced, and waits to be collected.
