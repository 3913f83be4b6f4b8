# A stranger spent the room that was kept for a tenant's proposals

**Found by** the review of 0.1.0.

**How it showed.** A tenant had 12,000 reads waiting. A stranger began eight oversized health checks, and the tenant's proposals got `429`.
Other identities' waits could do the same.

**Cause.** Strangers drew on the same budget as any identity. And an identity's share shrinks as others reserve, below what its waits
already hold.

**Fix.** Strangers have 16 MiB of their own, and 128 KiB for a request. An identity's waits do not count against the first 16 MiB
of its other calls.

**Test.** `TestStrangersHaveRoomOfTheirOwnAndNoMore`, `TestWaitsLeaveRoomForProposalsHoweverManyCallersHoardThem`.

**Cost.** Strangers can fill their own room sooner, and others without a valid credential then get `429`, except from `/livez` and `/readyz`.
