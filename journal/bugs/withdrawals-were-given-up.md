# Withdrawals and results were given up in a long outage

**Found by** a model-run test of a payments service.

**How it showed.** After 55 s without a majority, 29 of 53 requests that had been told `503` and never ran stayed at `409` for ever.

**Cause.** Each client dropped a withdrawal after 30 s or beyond 10,000, and a result after 10 s.

**Fix.** Both are now debts in a queue, tried for as long as the client lives, 128 KiB at a time. A run keeps its heartbeat until its result is recorded, or a rival would take over finished work as the outage ends. To drop debts at a bound would bring the bug back, so at 64 MiB the client refuses new claims instead.

**Test.** `TestWithdrawalsAndResultsOutlastALongOutage` in the conformance suite, and `TestAClientThatOwesTooMuchClaimsNothingAndDropsNothing`.

**Cost.** A client that owes a result takes up to 5 s to close.
