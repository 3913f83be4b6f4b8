# A burst of large results was not recorded

**Found by** a model-run test of the clients.

**How it showed.** 300 runs of one client ended together, each with 64,000 bytes. At 20 Mbit/s, 295 ended as *not recorded*, and at a `rate` of 100, 130 did. A takeover would have run each again.

**Cause.** Every end was proposed at once, with 10 s of its own, and its renewals stopped. The ends shared the link or the rate, so most were late together.

**Fix.** In all four clients, ends wait in a queue, one for the small and one for the large (`client/once_ends.go`). A run is renewed until its turn comes, and its 10 s begin then.

- There is room for two of the largest at first, or 32 small ones. Quick answers add room, and slow ones take it away.
- An end without an answer gives up its place after 6 s, so a stopped group does not stop the queue. After 10 s without any answer, all go ahead, so every call ends in an outage.
- After a refusal for the rate limit, none begins until the open ones have left, and the room then doubles only every 6 s. The Go client is not told the reason, so it does that whenever a record is shed.

Both cases now record all 300.

**Tried first.** Without that last rule, some results still timed out under a rate, and 9 of 400 Go runs with a time of 6 s were taken over. A node holds a refusal for up to 1.8 s, and meanwhile later ends used up the rate again.

**Weighed and left out.** A longer timeout alone leaves the claims without renewals. Renewals cannot go on while the end is proposed: the two compete for one slot, so a slow end would lose for ever.
A run's time must therefore still allow for one record, and under a rate limit for a refusal of it.

**Tests.** `TestABurstOfLargeResultsIsRecordedAndKeepsItsClaimsMeanwhile`, `TestABurstOfResultsEndsInAnOutage`, `TestEndsTakeTurnsOnlyAsFarAsTheyMust`.

**Cost.** The last of 1,000 small ends that come together waits some five round trips. In an outage, one that is queued is reported after up to 22 s, not 10.
