# A crowd of Go clients never connected again after a restart

**Found by** a model-run test of overloads.

**How it showed.** All nodes were down for 3 s. Thousands of Go clients with TLS on one machine then got next to no answer, for as long as their load went on.

**Cause.** All dialled at once. The handshakes put their process further behind than the 2 s that a dial may take, so each was dropped half done, and begun again.

**Fix.** Beyond 64 at a time in a process, a dial begins only while a goroutine waits under 5 ms for a processor, and its 2 s count from then (`client/dials.go`).
A back-off was not chosen, since it would make every lone client notice the end of an outage later.

**Tests.** `TestACrowdWhoseHandshakesFillItsProcessorStillConnects`. With real nodes, 800 clients on one core offered 500 decisions a second. From 12 to 22 s after the restart,
6,780 of 6,781 proposals missed their 2 s before the fix, and none after it. The first case, of 4,000 clients on six cores, was not run again.

**Cost.** The handshakes still take their time: that core was full for 9 s, and the last late answer came about 7 s after the restart, which is at the limit of promise 4.
In a process that is behind for another reason, 64 dials to silent nodes delay further ones.

## The first stream goes first

With 667 clients on one core, calls were still late 9 s after the restart: some clients had five streams before others had one. Now a dial whose client has got a stream meanwhile waits until fewer than 16 are under way.
A new client's call could also wait on three dials while a fourth had worked. In a crowd it now keeps its last attempt for a stream that is open.
In two runs, the last late call was answered some 4 s after the restart. `TestInACrowdEachClientsFirstStreamGoesBeforeTheOthers`.
