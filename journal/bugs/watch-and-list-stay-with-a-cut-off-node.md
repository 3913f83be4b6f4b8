# A watch and a listing stayed with a node that was cut off

**Found by** a model-run test of the clients.

**How it showed.** Behind nginx, two of six `verdict watch` printed nothing for as long as one node was cut off, and a `verdict list` gave up.

**Cause.** The Go client kept its connection after a refusal, and after a feed that the node had ended. Its next try went to the same address, and got that connection again.

**Fix.** A connection is kept only after a page with status 200. The three packages already replaced the connection of a node that refuses.

**Tests.** `TestAWatchAndAListingBehindABalancerLeaveANodeThatIsCutOff`, for all clients and the proxy.

**Cost.** A handshake after each refusal, and for each feed.
