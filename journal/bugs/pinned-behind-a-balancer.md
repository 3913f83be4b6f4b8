# Behind a balancer, clients stayed with a node that was cut off

**Found by** the review of 0.1.0.

**How it showed.** Every call failed for as long as the cut lasted, while a new client was served at once.

**Cause.** Only silence replaced a connection, and such a node answers pings and probes.

**Fix.** Go replaces a stream to an address that is no node's own once it has only refused calls for a second. A package
replaces a connection whose node is still not ready 2 s after a refusal.

**Test.** `TestAClientBehindABalancerLeavesANodeThatIsCutOff`.

**Cost.** In an outage, clients connect anew: Go every second or two for each balancer, the packages after 2 s and
then [every 4 s](connection-outlived-an-outage.md).
