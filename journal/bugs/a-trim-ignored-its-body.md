# A trim ignored its body

**Found by** a model-run test of the design.

**How it showed.** `DELETE /v1/chains/NAME?before=3` with the body `{"dry_run": true}`, or with a body that broke off, deleted the entries.

**Cause.** Each recipe read its own request, and that of chains returned before it had looked at the body.

**Fix.** [One table](../one-gate.md) says what body each route takes, and it is read whole before the route is served.

**Test.** `TestNoRecipeIgnoresABody`, which walks that table. **Cost.** None.
