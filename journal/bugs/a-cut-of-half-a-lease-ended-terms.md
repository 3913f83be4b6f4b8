# A cut of half a lease ended terms

**Found by** a model-run test of elections.

**How it showed.** With leases of 5 s, cuts between the nodes that lasted 51 to 55% of that ended most terms. With 10 s, one of 56% ended one term of ten. The manual allows three fifths.

**Cause.** A client renewed after a fifth and gave up after four, which left nothing for the recovery. The nodes take up to a second to link again. And by then the Go client tried only once a second,
as did a package whose terms had used up its budget of retries.

**Fix.** The gap between renewals is a fifth of the lease less 3 s, but at least a twentieth, and at least 200 ms. That leaves 1.5 s for the recovery with the default lease, and 3 s from 20 s on.
A refused renewal is tried again within a quarter of a second, in all four clients.
With five nodes, four cuts of 53% of 5 s and four of 57% of 10 s then ended no term. On overloaded cores one of 58% of 5 s ended all ten, and a freeze of 53% ended two.

**What remains.** No schedule helps a lease whose fifth is shorter than the recovery. The nodes would have to dial each other more often during a cut, which was not tried.

**Test.** `TestATermOutlastsACutOfThreeFifthsOfItsLease`, `TestTermsOutlastAnOutageOfThreeFifthsOfTheirLease` in the conformance suite, and `TestKnownIssueACutOfHalfAShortLeaseEndsATerm`.

**Cost.** Four times as many renewals with leases of 4 to 20 s, and 1.3 times with a minute. They write nothing, but count against a rate limit.
