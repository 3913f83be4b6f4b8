# Small results got the renewals of other runs refused

**Found by** a model-run test of the clients.

**How it showed.** 3,000 runs recorded 60 bytes each under a `rate` of 100. Another run, with a time of 3 s, lost its claim, and its action ran twice at once.

**Cause.** Small results share the renewals' limiter, and a node refused both at the same debt. It holds a refusal for up to 1.8 s.
[Letting the ends take turns](a-burst-of-results-was-not-recorded.md) was not enough, since a client learns of the limit only from a refusal.

**Fix.** A small end is refused at half that debt (`internal/server/tenant`). To let claims wait twice as long worked too, but broke the promised bound of 250 ms.

**Test.** `TestSmallResultsGetNoRenewalRefused`.

**Cost.** A burst of small results meets its first `429` a quarter sooner.
