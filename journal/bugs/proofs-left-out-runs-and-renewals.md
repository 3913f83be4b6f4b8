# Proofs left out runs and renewals, and did not say so

**Found by** a model-run test of the checker.

**How it showed.** A home that decided a run on its own vote passed the manual's example, with a certificate. So did a renewal that kept its old ballot, at the very bounds that it needed.

**Cause.** Both were switches that were off, and the report's bounds were a list written by hand, which named neither.

**Fix.** [A check with bounds has both](../proving-what-a-server-does.md), or samples them and says that its proof leaves them out. The bounds name every switch.

**Test.** `TestBoundsAreProvedOrElseSampledAsAServerRuns`, `TestTheBoundsNameEverySetting`.

**Cost.** `--replicas 3 --proposers 2` takes about 70 s of processor, where it took a few.
