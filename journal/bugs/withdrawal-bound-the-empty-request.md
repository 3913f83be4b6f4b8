# A withdrawal bound a name to the empty request

**Found by** a model-run test of `once`.

**How it showed.** `DELETE ?token=`, as the manual shows it, left an unclaimed name refusing its real request with `422` for ever. If the claim had arrived, the `DELETE` itself got `422`.

**Cause.** A withdrawal was a record of the log, and each of those names a request.

**Fix.** It is [no longer in the log](../withdrawals.md), and ignores any fingerprint. The release of a claim that has arrived takes that claim's request.

**Tests.** `TestAWithdrawalBindsNoRequestAndARepeatStoresNothing`.

**Cost.** None. Such a withdrawal no longer uses up a fencing number.
