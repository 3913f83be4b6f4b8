# Behind a balancer, one node's `401` was final

**Found by** a model-run test of the clients.

**How it showed.** While a new token had reached only some nodes, a client whose endpoint was a balancer failed with `Denied`. If the balancer passed TLS through, a package stayed with that node, and all its calls failed.

**Cause.** A denial was final once most addresses had given it, and a balancer is one address.

**Fix.** With one or two endpoints, all four clients connect to an address six times more before its `401` counts. It then counts at once for 10 s, or until a call is answered there.
A package first lets the connection's open calls end, since a proposal that was broken off would have an unknown outcome.
That alone failed a client with many waits behind HAProxy, since each new connection sent them all again, and some met the unaware node. So a connection that holds waits is kept, and a call is tried on it twelve times more.
The shipped HAProxy file then still gave every retry to that node, since it had the fewest connections. The first test had hidden that by changing the file. It now takes the nodes in turn.
And in the packages a wait that had passed over a `401` reported it at its timeout, as `Denied`. Such a `401` now counts as that node being unavailable.

**Tests.** `TestOneNodeThatIsLateToLearnOfATokenFailsNoCallBehindABalancer`, `TestAWaitThatMetALateNodeIsUndecidedAtItsTimeout`.

**Cost.** With one or two endpoints, a bad credential takes about a second to fail, and six handshakes in every 10 s.

**What remains.** A client cannot choose its node. If a balancer gives it an unaware one seven times in a row, the call is denied.
