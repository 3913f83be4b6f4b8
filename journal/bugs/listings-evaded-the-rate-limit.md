# Listings evaded the rate limit

**Found by** a model-run test of the front door.

**How it showed.** Sixty listings at once read 3,900 decisions a second, where the limit allowed 1,280.

**Cause.** A step's records were charged like a new call, and a call that is refused costs nothing. The last step was never charged.

**Fix.** `Tenant.ChargeRead` charges each step as it ends, whatever the identity owes. The feed uses it too.

**Test.** `TestListingsThatRunAtOnceAreChargedForAllThatTheyRead`.

**Cost.** None within the limit.
