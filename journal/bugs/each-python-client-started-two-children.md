# Each Python client started two children

**Found by** a model-run test of the clients.

**How it showed.** A program made an `AsyncClient` for each request, 40 a second, and called `once` with `take_over_after`. Of 200 calls 166 failed, and with 0.2.0 none.
With the blocking client 28 failed. And a client that was used on ten event loops, none of them closed, still had 20 children after `close`.

**Cause.** [Each client started two interpreters for each event loop](python-owners-without-a-deputy.md), which took a quarter of a second of processor time. `close` ended only those of its own loop.

**Fix.**

- All clients of a process share two children. A child keeps each loop's runs, settings and lateness apart, and clients with equal settings share its connections.
- The children end when the last client that has used them is closed, and `close` covers all of a client's loops.
- A loop reports that it is on time only when a renewal is due, or when no other has just done so. Sharing alone was not enough: 80 clients then woke the children 1,600 times a second.

Threads take turns at the sockets. None waits more than 2 s for its turn, since a signal handler may have interrupted the sender, which then sends for both.

**Test.** `TestThePythonClientsOfAProcessShareTwoChildren`.

**Cost.** If both children are killed while the interpreter's lock is held, all clients of the process lose their cover.

## What remains

- **A new client costs more than in 0.2.0,** with or without children, since the records of `once` have connections of their own. The program took 3.2 to 4.0 s of processor time, against 2.1 to 2.6.
  With three shared cores for it and five nodes, no call failed in four runs. With the nodes confined to one of those cores, calls still timed out in three runs of six; 0.2.0 failed so at 80 a second.
  At 20 a second none failed there, against 87 of 120 before the fix.
- **Clients that never overlap each start the children anew.** A hundred in a row took 10 s, against 5.8 s in 0.2.0. Children that outlived `close` would hang a program that then waits for all of its own.
- **A program that calls `os.wait` until no child is left hangs while such a client is open.** A second fork would hide the deputies from it. That was weighed and not built: each would then
  stay a zombie in a container whose first process collects none. Without any deputy, a busy owner's action would run twice, which is worse.
