# The Go client blamed nodes for its own lag

**Found by** a model-run test of overloads.

**How it showed.** After a majority was frozen for 4 s, a crowd of clients in one process stayed late, though the nodes were well.

**Cause.** In a process that is behind, Go runs a timer's goroutine ahead of those that wait to read their replies. So the client hedged calls that had been answered, took sound nodes for silent and dialled them again, which kept it behind.

**Fix.** A timer first lets the waiting goroutines run.

**Test.** `TestAClientWhoseProcessIsBehindDoesNotBlameTheNodes`. With real nodes, 667 clients on one core offered 1,300 slots a second. Of the proposals from 5 s after the freeze on, 520 missed their 2 s without this change, and none with it.
Each figure is of one run. That is a sixth of the first case's clients and cores.

**Cost.** A process that is behind notices a frozen node later, by its own lag. That core was still full for 15 s after the freeze.

## The other clients, and dials

The packages were stopped for 4 s with 30 calls open. None dialled again, and each had its answers within 0.3 s. With 200 calls open, they dial an address that hangs up four to five times a second. Neither was changed.

The Go client dialled it 19 times a second and the proxy 35, for as long as the outage lasted. That pace is meant for a crowded node, and now ends after 100 dials:
`TestABalancerThatGoesOnHangingUpIsSoonDialledAtTheUsualPace`.
