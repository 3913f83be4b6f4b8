# A claim's fate was under its last name

**Found by** a model-run test of claims on real processes.

**How it showed.** The retirement of one name left other, free names at `410` for ever, even if every claim had been answered. `seal --all` left claims with some of their names. A reader of one prefix saw a name outside its rights in an intent.

**Cause.** Every intent pointed to a slot under the claim's last name, which could be sealed or retired without the others.

**Fix.** The fate is [under the names' common prefix](../claims.md#shared-fates).

**Test.** The scenarios `retire-late` and `seal-all`, `TestASpanHoldsASharedFateOnlyWithAllItsNames` and `TestAClaimsSlotsShowNoOtherNameAndGoWithTheirPrefix`.

**Cost.** A claim whose names have no common prefix leaves one small slot until the whole cluster is retired. Intents of 0.4.0 stay as they are.
