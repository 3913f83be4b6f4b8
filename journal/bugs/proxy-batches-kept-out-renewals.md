# Batches at the proxy kept out the renewals of `once`

**Found by** a model-run test of the clients.

**How it showed.** A rate limit paced twenty batches of 1,000 calls at a proxy. Another caller's renewals got 429, and its action ran twice at once.

**Cause.** Batches could hold the proxy's budget of memory to its last byte, for as long as they were paced.

**Fix.** A request that finds no room is read in 32 MiB of spare room. It goes on only if it is a record of `once` or a probe.

**Tests.** `TestOnlyTheRecordsOfOnceAndProbesPassWhileTheBudgetIsSpent`.

**Cost.** That memory. A full proxy reads a request before it refuses it, and may refuse a batch call by call.
