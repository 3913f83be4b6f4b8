# A Python client replaced its dead deputy too late

**Found by** a model-run test of the clients.

**How it showed.** [The deputy](pythons-global-lock-stops-renewals.md) of an idle client was killed. The next action held the interpreter's lock, and a rival ran it again.

**Cause.** The claim found the broken socket, but left the restart to the next beat, which the action kept from coming.

**Fix.** Whatever finds the socket broken starts a new child at once. The limit is now two starts in 5 s, not one, so that a deputy which dies young is replaced too.

**Test.** The case "its children are killed between runs" of `TestAPythonOwnerIsRenewedWhileItHoldsTheInterpretersLockAndOnlyWhileItRuns`.

**Cost.** A child that always fails is started twice as often.
