# During an upgrade, a withdrawn token won at an old node

**Found by** a model-run test of the day's fixes.

**How it showed.** An upgraded node confirmed a withdrawal. The token's late request then got `201` at a node of 0.4.0.

**Cause.** Those nodes do not read a withdrawal's own slot.

**Fix.** Until the map has format 6, a withdrawal is stored, but confirmed only if the log itself stops the token. Otherwise it gets `503`, and clients repeat it.

**Tests.** The case "a withdrawal" in `test/upgrade`.

**Cost.** During that upgrade, a claim that never arrived can be withdrawn only at an old node.
