# A batch ignored its `Idempotency-Key`

**Found by** a tester of the clients, by reading.

**How it showed.** A batch with that header and no `key` in its proposals was taken. Each got a random key, so a winner that sent the batch again was told that it lost.

**Cause.** Only `PUT` read the header.

**Fix.** The header is the key of each proposal that has none. Two such proposals of one slot and value each get a `400`. A first fix refused the batch.
A tester found that nginx adds the header to every request, so that no batch without keys passed it.
A second fix numbered the keys by their place. Another tester sent only the refused calls again, and both rivals of 250 slots were told that they won.
The third overlooked a call whose own `key` is the header: it and a twin without a key were both told that they won. Now both get the `400`.

**Tests.** `TestABatchLendsItsKeyToTheProposalsThatHaveNone`.

**Cost.** Two callers that send the same header and value are now both told that they won, as with `PUT`. Behind nginx, a batch that repeats a proposal must give keys.
