# A batch ignored its `Idempotency-Key`

**Found by** a tester of the clients, by reading.

**How it showed.** A batch with that header and no `key` in its proposals was taken. Each got a random key, so a winner that sent the batch again was told that it lost.

**Cause.** Only `PUT` read the header.

**Fix.** Such a batch is refused whole with `400`. The header is harmless if every proposal has its own key, and is then still allowed.

**Tests.** `TestABatchIsRefusedIfItsOnlyKeyIsAHeader`.

**Cost.** A program that sent the header by habit, and no keys, must drop it or give keys.
