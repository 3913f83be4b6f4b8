# One half-connected node kept a rule from retiring anything in some groups

**Found by** a model-run test of the fleet.

**How it showed.** The first node of the control group was cut off from five of ten nodes. Under a rule of five seconds, names that were 50 seconds old could still be won.

**Cause.** That node led for as long as it reached the control group, and nobody took over its failed steps.

**Fix.** Its steps reach the control group, whose other holders [finish them](half-done-retention-step.md).

**Test.** `TestARuleRetiresInTheGroupsThatTheFirstStewardCannotReach`.

**Cost.** Those groups are some seconds later than the others.
