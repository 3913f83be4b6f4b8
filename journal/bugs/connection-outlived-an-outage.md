# After an outage a package stayed with a node that was still cut off

**Found by** a tester of the clients.

**How it showed.** Behind HAProxy in TCP mode, a partition of 18 s healed for three nodes of five. A client whose connection led to one of the others got no answer for 16 s more.

**Cause.** The time for which a package [keeps a connection to a refusing node](pinned-behind-a-balancer.md) had doubled up to 16 s, and HAProxy left the connections that it had given to its backups.

**Fix.** That time ends at 4 s. The shipped HAProxy closes those connections once a node is ready, which serves other callers too. The same run then missed nothing.
Another tester showed that an answer which takes 8 s to arrive was then cut short every time, at a node with some groups down. Such an answer now keeps its connection.

**Tests.** `TestAClientBehindABalancerLeavesANodeThatStaysCutOffAfterALongOutage`, `TestHAProxyEndsTheConnectionsToItsBackupsOnceANodeIsReady`, `TestAConnectionToANodeThatIsNotReadyIsKeptWhileAnAnswerArrives`.

**Cost.** In a long outage the packages connect four times as often, and Java has about twice the threads and descriptors between two collections. When it ends, calls that are under way at a backup are cut short, and have to be sent again.
