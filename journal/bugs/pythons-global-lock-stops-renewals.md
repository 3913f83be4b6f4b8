# An action that held Python's global lock stopped its renewals

**Found by** a model-run test of the clients, by reading. A later one showed that plain Python is enough.

**How it showed.** An action sorted four million rows, which is one call of C that keeps the interpreter's lock. With a time of 3 s, a rival ran the action again.
With a time of 6 s, the same happened to 32 threads whose actions computed in Python.

**Cause.** The renewals were sent by a thread of Python's. It needs that lock again after each system call, and waits its turn behind every busy thread.

**Fix.** On Linux the blocking client starts a child process, its deputy, with its first claim that has a time. The client goes on renewing by itself, and tells the deputy of each step.
The deputy proposes only while all of these hold:

- The run's last renewal is half its time old.
- The parent's event loop has stopped saying that it is on time. Otherwise the link or the cluster is slow, and a second sender would add to that.
- `/proc` says that the parent is neither stopped nor dead.

Each of the two moves only past the run's own claims. So they compete for one slot at a time, and the four promises of `once` do not depend on the deputy.

**Weighed and left out.**

- A thread in C needs its own TLS and HTTP/2, and a compiled package for each platform.
- A child that sends every renewal would make each run depend on it.
- A child that only renews leaves two gaps. A busy parent is late to learn that its claim has won, so the deputy gets the offer beforehand, and reads that slot.
  It is also late with its result, and might chase the deputy's renewals for ever. So the deputy gets the result and its key, and proposes that instead.

**A mistake on the way.** An abandoned run told the deputy through the event loop, and did not wait. A caller that then held the lock kept that run claimed. Now the call waits for one turn of the loop.

**What is not covered.** At first there was no deputy outside Linux, in an embedded or bundled Python, or for `AsyncClient`. [Most of those now have one](python-owners-without-a-deputy.md). An owner that is deadlocked under the lock now counts as a run that hangs and goes on renewing,
as a deadlocked action does in the other languages. A takeover from its fencing number ends it.

**Test.** `TestAPythonOwnerIsRenewedWhileItHoldsTheInterpretersLockAndOnlyWhileItRuns`, which also stops the owner, kills it or its deputy, and forks.
A bundled Python [now refuses](../once-ends-and-releases.md#pythons-deputy) a claim with a lease.

**Cost.** One more Python process for each client that uses `take_over_after`, until the client is closed. It gets three messages for each run, one for each renewal, and ten a second while a run is open.
