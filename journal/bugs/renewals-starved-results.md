# Renewals starved the results that would have ended them

**Found by** a model-run test of two fixes: [the queue of ends](a-burst-of-results-was-not-recorded.md), and [the rank of renewals](small-results-got-renewals-refused.md).

**How it showed.** 1,000 runs with a time of 12 s were open, under a `rate` of 100 at three endpoints. One node was killed, and the runs ended with 60 bytes each.
44 were *not recorded*. With a time of 6 s and no fault, up to 254 were not. The package of 0.2.0 recorded all.

**Cause.** A run that waited in the queue went on renewing, so the renewals took all of the rate. The nodes refused ends first, and each end gave up after 10 s.

**Fix.** In all four clients:

- An end of under 4 KiB costs what a renewal does. So it leaves the queue just before its next renewal is due, and goes in its place. That bound [later became 256 bytes](small-ends-flooded-a-slow-link.md).
- An end that times out is offered again with the same key, if a record was refused for the rate in the last 6 s. It gets six tries at most. An outage brings no such refusals, so calls end there as before.
- A small end that gets no answer for 6 s makes room for one more, unless a rate limit has been met. With most groups stopped, the few answers had kept the queue from seeing an outage, and it moved slowly.

A node ranks ends of any size with the renewals, until they have had a quarter of the rate (`internal/server/tenant`). Without that, runs that stay open could keep out every other's end.

Both cases now record all 1,000, in 8 s.

**Weighed and left out.** To undo the rank of renewals brings back an action that runs twice at once. More tries alone leave the load of the renewals as it is.

**Tests.** `TestASmallEndGoesInPlaceOfItsNextRenewal`, `TestAnEndThatIsShedOutlastsItsTimeoutButNotForEver`, `TestEndsDoNotQueueForMinutesWhileMostGroupsAreStopped`,
`TestSmallResultsReplaceTheirRenewalsAndOutlastARateLimit`, `TestRenewalsLeaveResultsAShareOfTheRate`.

**Cost.** Under a rate limit, *not recorded* can take 60 s from an end's turn, and its claim is not renewed meanwhile. The Go client takes as long under any overload.
Renewals that need over three quarters of the rate can be refused beside a burst of ends.

## What remains

With results of 5,000 bytes in the same case, 138 were recorded in 100 s, none had failed, and the rest still waited. Before this fix 733 were not recorded, and 172 with the package of 0.2.0.
Their renewals go on, and the queue pauses after each refusal, so it uses little of its share.

**Tried.** Letting those ends go after four renewals ended all in 87 s, but 17 were not recorded. Late is better than lost.
