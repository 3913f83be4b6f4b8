# A Python owner lost its claim as it chased its deputy

**Found by** a model-run test of the clients.

**How it showed.** An action with a time of 2 s held the interpreter's lock for 25 s, on a link with round trips of 80 ms. Just after it let go, a rival ran the action again.

**Cause.** [The deputy](pythons-global-lock-stops-renewals.md) stopped once the parent's event loop was on time. But the parent needs a round trip to pass each of the deputy's renewals, and nobody renewed meanwhile.

**Fix.** The deputy goes on, and records the result if there is one, until the parent has told it of a slot as late as its own. A stopped or dead parent still gets no help.

**Test.** The case "it is slow to pass its child's renewals" of `TestAPythonOwnerIsRenewedWhileItHoldsTheInterpretersLockAndOnlyWhileItRuns`.

**Cost.** Both processes send while the parent catches up.
