# An owner without rights blocked a takeover

**Found by** a model-run test of the guards.

**How it showed.** An identity lost its rights while its run hung. It could never record a result, but its beats kept the claim.

**Cause.** A beat names no slot, and so no right was checked.

**Fix.** A beat needs some right to propose. A rival's node also looks up who made the claim, and counts a silence from when this identity may not propose for the name [at any node](lagging-access-file-took-over-live-runs.md).

**Tests.** `TestBeatsDoNotKeepARunWhoseOwnerHasLostItsRight`.

**Cost.** With TLS, one inspection of the claim's slot at each node that judges a live owner beyond its first lease.
