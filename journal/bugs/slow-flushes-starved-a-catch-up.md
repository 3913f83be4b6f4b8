# A node with slow flushes never caught up under load

**Found by** a tester of the nodes' recovery.

**How it showed.** Five nodes, two groups, 300 decisions a second. A node whose flushes took 200 ms was rebooted or
replaced, and did not vote until the load ended.

**Cause.** A replica fetched from the first seat that differed, even if it had copied that one to its end already. The
next fetch waits for two flushes, by which time that seat differed again. So the others never had their turn.

**Fix.** A catch-up prefers any seat that it has yet to copy (`bestSource` in `node/copying.go`). The rebooted node now
votes after 7 s, and the new one after 15 s. One other run of each took 31 and 39 s, on an overloaded machine on which the
script stood still for some 20 s too.

**Test.** `TestACatchUpFetchesFromTheSeatsThatItHasYetToCopy`.

**Cost.** None was measured.
