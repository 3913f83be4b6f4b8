# A cut of half a lease ended terms

**Found by** a model-run test of elections.

**How it showed.** With leases of 5 s, cuts between the nodes that lasted 51 to 55% of that ended most terms. With 10 s, one of 56% ended one term of ten. The manual allows three fifths.

**Cause.** A client renewed after a fifth and gave up after four, which left nothing for the recovery. The nodes take up to a second to link again. And by then the Go client tried only once a second,
as did a package whose terms had used up its budget of retries.

**Fix.** The gap between renewals is a fifth of the lease less 3 s, but at least a twentieth, and at least 200 ms. That leaves 1.5 s for the recovery with the default lease, and 3 s from 20 s on.
A refused renewal is tried again within a quarter of a second, in all four clients.
With five nodes, four cuts of 53% of 5 s and four of 57% of 10 s then ended no term. On overloaded cores one of 58% of 5 s ended all ten, and a freeze of 53% ended two.

**Test.** `TestATermOutlastsACutOfThreeFifthsOfItsLease`, `TestTermsOutlastAnOutageOfThreeFifthsOfTheirLease` in the conformance suite, and `TestKnownIssueACutOfHalfAShortLeaseEndsATerm`.

**Cost.** Four times as many renewals with leases of 4 to 20 s, and 1.3 times with a minute. They write nothing, but count against a rate limit.

## Linking sooner

No schedule helps a lease whose fifth is shorter than the recovery. A node dialled a lost neighbour for a second, in which TCP sends one SYN, and then waited for its next beat.
Now, for 10 s after a neighbour has fallen silent, it sends a fresh SYN every 50 ms without a pause (`transport/peer/names.go`). Only the TCP connection is raced. To race whole handshakes would pile twenty a second on a frozen node, whose kernel accepts them all.

Five nodes with TLS had their peer ports dropped by a packet filter for 58 to 59% of the lease, beside six `leader run` commands.

| lease | terms that ended before | now |
|---|---|---|
| 1 s, 1.5 s | not run | 31 of 36, 31 of 36 |
| 2 s | 12 of 30 | 0 of 66 |
| 2.5 s, 4 s | not run | 0 of 36, 0 of 36 |
| 3 s | 25 of 30 | 0 of 30 |
| 5 s | 0 of 30 | 0 of 30 |

**Test.** `TestAKnockFindsAHealedCutAtOnce` and `TestAShortTermOutlastsACutIfTheNodesLinkPromptly`. **Cost.** Up to 200 SYNs for each neighbour that falls silent.

**What remains.** A cut of about a second ends no connection, and TCP repeats its lost packets only after 0.6 and 1.4 s. And a lease of 2 s has no room to spare, since its renewals and their retries are 200 ms apart.
