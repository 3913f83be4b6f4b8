# A paced batch entered a closed cluster

**Found by** a model-run test of the front door.

**How it showed.** During a restore, a batch from an identity with a rate limit read "undecided" for a slot of the backup, and its rival won that slot.

**Cause.** Each way in had its own list of checks. The one for paced batches asked for the caller's rights, and not whether the cluster was closed.

**Fix.** `gate.check` in `server/check.go` is now the only test of cluster, identity, right and closedness. Every way in calls it just before the effect:
after any delay by the rate limit, and again after a wait. A feed calls it before each piece that it sends.

**Test.** `TestEveryWayInMeetsEveryRefusalWithARateLimitAndWithout`.

**Cost.** A call that its rate limit has delayed is checked twice.
