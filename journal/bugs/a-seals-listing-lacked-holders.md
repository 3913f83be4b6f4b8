# A seal's listing lacked holders

**Found by** a second reader of claims, and again by a model-run test on real processes.

**How it showed.** A claim that was in flight during a seal was told that it had won, and the listing of the sealed prefix had no holder for its names.

**Cause.** The seal voided the slot of the holder after the name had its intent.

**Fix.** The seal's count, listings and exports [settle such names and add their holders](../claims.md#holders-that-a-seal-voids).

**Test.** `TestASealsCountAndListingHaveTheHolderThatItOvertook`, and the scenarios `listing` and `listing-one`.

**Cost.** A page with a name that has an intent and no holder takes a round of reads, and a seal lists it in place of counting it at the replicas. The feed still lacks such a holder.
