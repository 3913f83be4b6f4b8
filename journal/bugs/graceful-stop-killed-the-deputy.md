# A graceful stop killed a Python owner's deputy

**Found by** a model-run test of the clients.

**How it showed.** Each process of a service got `SIGTERM`, as under systemd. The owner handled it and went on with an action that held the interpreter's lock. A rival ran the action again.

**Cause.** [The deputy](pythons-global-lock-stops-renewals.md) died of the signal, and its busy parent could not start another.

**Fix.** The deputy is spawned with every signal blocked that can be. Handlers would leave a gap while Python starts. It still ends with its parent or its client.

**Test.** The case "each of its processes is asked to stop" of `TestAPythonOwnerIsRenewedWhileItHoldsTheInterpretersLockAndOnlyWhileItRuns`.

**Cost.** To end a deputy alone takes `SIGKILL`.
