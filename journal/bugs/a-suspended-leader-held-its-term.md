# A suspended leader still held its term

**Found by** a model-run test of the clients.

**How it showed.** After a suspension of twice its lease, a leader was told `held` for 2.9 s beside its rival's term.

**Cause.** Leases were timed by the monotonic clock, which Linux stops during a suspension.

**Fix.** Go and Python use `CLOCK_BOOTTIME`. Node and Java read the uptime whenever the wall clock has jumped. The wall clock alone would end terms whenever it is put forward, so it decides only outside Linux. Timers stop too, so one timer in each client looks at its terms at least ten times a second.

**Test.** `TestATermThatLapsesInASuspensionEndsOnWaking`, in package client and in the conformance suite.

**Cost.** That timer, while a term is held.
