# Behind nginx, a Go client was slow to leave a bad node

**Found by** a tester of the clients.

**How it showed.** With one node cut off, 8 of 60 runs of `verdict propose` took over 2 s. And a proxy that had been idle when its node froze answered its next call with `503`.

**Cause.** A stream was judged only once a second, so each one to a refusing node cost 2 s. An idle stream was not pinged, and a client with one endpoint has no other to hedge to.

**Fix.** A stream through a balancer that has served nothing is given up at its first refusal, up to sixteen times in a row. Such a stream is pinged while it is idle too.

**Tests.** `TestANewClientBehindABalancerGetsPastNodesThatAreCutOffInTime`, `TestAnIdleClientBehindABalancerNoticesThatItsNodeHasFrozen`.
`TestInAnOutageAClientBehindABalancerSoonDialsOnlyOnceASecond` holds what must not change.

**Cost.** Up to sixteen more dials for each endpoint in an outage, and a ping a second for a minute after the last call. Any address that the map does not have counts as a balancer's.
