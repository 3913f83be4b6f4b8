# A race left names that no claim could take

**Found by** a model-run test of claims on real processes.

**How it showed.** After ten rivals had raced over links of 100 ms, even a lone claim on their names got `503`, every time.

**Cause.** Each call passed a name's failed intents and their fates one after another, and six took all its time.

**Fix.** A call [probes for the last](../claims.md#rows) intent, and for its own last attempt.

**Test.** `TestTheRoundsOfAClaimHardlyGrowWithTheFailuresBeforeIt`.

**Cost.** One more round of reads for a claim or a reader that meets another's intent.
