# The proxy gave up a paced batch of sealed slots

**Found by** a model-run test of the clients.

**How it showed.** Under a rate limit, some 875 of 1,000 reads of sealed slots got 429 or 503. A node completed the same batch.

**Cause.** A batch ends after 2 s without an answer, and "sealed", "retired" or "forbidden" did not count as one.

**Fix.** Every final answer counts.

**Tests.** `TestAPacedBatchGoesOnWhileItsAnswersAreFinalRefusals`.

**Cost.** None.
