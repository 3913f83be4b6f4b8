# Recipes showed their secrets in the slow log, and stored bytes uncounted

**Found by** a model-run test of the guards.

**How it showed.** A key or token within `X-Request-Id` reached the slow log for claims, `once` and campaigns. A tenant stored 3.4 MB in claims, and `verdict_identity_decided_bytes_total` said 800.

**Cause.** Both went by the stand-in request that each recipe made for the check of rights.

**Fix.** A call [declares](../one-gate.md) its secret, and its way to the slots counts what it wins. The metric then equals the listing's bytes.

**Test.** `TestNoRecipeLogsItsSecret` and `TestEveryRecipeCountsWhatItStores`. **Cost.** None.
