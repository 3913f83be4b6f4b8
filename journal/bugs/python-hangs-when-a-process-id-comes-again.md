# A Python worker hung if it got an ancestor's process id

**Found by** a model-run test of the clients.

**How it showed.** A server made a call, became a daemon, and later forked a worker that got the first process's id. Every call of that worker hung.

**Cause.** The client kept its threads and connections by process id. The worker found its ancestor's, whose thread did not exist there.

**Fix.** A process is now known by its id together with the number of forks that led to it.

**Tests.** `TestAPythonClientWorksInAForkThatHasTheIDOfAnAncestor`. The other languages do not fork.

**Cost.** None.
