# A free spare was never used

**Found by** a model-run test of changes of members.

**How it showed.** A spare died before it had a seat. The dead node for which it covered was never healed, though another spare was free.

**Cause.** The dead spare still counted as cover, and with no seat it needed no cover of its own.

**Fix.** A spare that is away and has no seat makes way.

**Tests.** `TestASpareThatDiedWithoutASeatMakesWayForAnother`.

**Cost.** None.
