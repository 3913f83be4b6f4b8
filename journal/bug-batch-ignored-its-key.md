# A batch ignored its `Idempotency-Key`

**Found by** a tester of the clients, by reading.

**How it showed.** A batch with that header and no `key` in its proposals was taken. Each got a random key, so a winner that sent the batch again was told that it lost.

**Cause.** Only `PUT` read the header.

**Fix.** The header is the key of each proposal that has none. A second such proposal for one slot gets `#1` after it, and so on. A first fix refused the batch.
A tester found that nginx adds the header to every request, so that no batch without keys passed it.

**Tests.** `TestABatchLendsItsKeyToTheProposalsThatHaveNone`.

**Cost.** Two callers that send the same header and value are now both told that they won, as with `PUT`.
