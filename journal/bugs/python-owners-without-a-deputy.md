# Some Python owners had no deputy

**Found by** a model-run test of the clients.

**How it showed.** An action held the interpreter's lock or blocked the event loop, and a rival ran it again. That took `AsyncClient`, a system other than Linux,
an embedded Python, or a [deputy](pythons-global-lock-stops-renewals.md) that was killed while the lock was held.

**Cause.** Only the blocking client started a deputy, only on Linux, and only from `sys.executable`. And only the parent could replace it, which needs the lock.

**Fix.**

- The deputy belongs to a client's event loop, so both clients have one. A run that is abandoned or cancelled tells it before the caller goes on.
  To a child, a closed loop would look busy for ever, so the children end when a loop drops their timer.
- Outside Linux the child asks `ps` whether its parent is stopped. This was tested only on Linux, under another `sys.platform`.
- Where `sys.executable` is another program, the child is the installation's own `bin/python3.N`.
- There are two children, and both get every order. The younger waits for the elder's death, and then passes the elder's renewals as the parent would.

**Weighed and left out.** A supervisor between parent and deputy can be killed too. Two deputies that both renew would double the slots that the parent has to pass.

**Tests.** `TestAnOwnerInAsyncioIsRenewedWhileItsLoopIsHeldAndOnlyWhileItRuns`, and three new cases of `TestAPythonOwnerIsRenewedWhileItHoldsTheInterpretersLockAndOnlyWhileItRuns`.

**Cost.** Two Python processes for each client that uses `take_over_after`, where the blocking one had one and `AsyncClient` none. That was too much, and [all clients now share two](each-python-client-started-two-children.md).
A run on a loop that is stopped and never closed now counts as one that hangs, and goes on being renewed.

## What remains

- **Both children are killed while the lock is held.** Any number of helpers can be killed. Then no code of the package can run until the lock is free.
- **A bundled Python has no interpreter to start.** Its executable would run the program again, and perhaps its actions. A fork without `exec` inherits the locks of other threads,
  and the program's objects, whose finalizers would then run twice. Neither was built, since each can do more harm than a takeover.
- **Windows** has neither `posix_spawn` nor `ps`. A deputy is possible there, but there was no such machine to try one on.
- **A client that is closed during a run** stops renewing, whether or not the lock is held, in all four languages. `close` promises to end the calls in progress, and the owner gets *not recorded*.
  A deputy that outlived it could only put the second run off, since a closed client records no result.
