# The chart lost its majority if a pod was replaced while a zone was down

**Found by** a model-run trial on the real API server, controllers and scheduler of Kubernetes 1.34, with stand-ins for the kubelets.

**How it showed.** Two pods of five ran, until the zone came back.

**Cause.** Once a dead zone's pods are evicted, the scheduler counts it as empty. `maxSkew: 1` then barred every zone that held a pod.

**Options.** `nodeTaintsPolicy: Honor` leaves the dead zone out, but `minDomains` then counts the emptiest zone as empty all the same. Without `minDomains`, a cluster with two zones would get three pods in one.
`ScheduleAnyway` alone allows that too.

**Fix.** With `minDomains` beyond any real count, `maxSkew` is a plain cap for each zone: an even share, rounded up. A second, preferred rule keeps seven pods at 3, 2 and 2 where the cap would allow 3, 3 and 1.
In the same trial the pod now returns in about a second.

**Test.** `TestAPodIsReplacedWhileAZoneIsDownAndNoZoneGetsAMajority`, which applies the scheduler's documented rule to the rendered chart.

**Cost.** None.
