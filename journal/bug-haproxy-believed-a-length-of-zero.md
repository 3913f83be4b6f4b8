# HAProxy decided the empty value for a request that had a body

**How it showed.** An HTTP/2 `PUT` stated a length of 0, and then sent a body. A node refuses that. Through HAProxy 2.6 it decided the empty value.

**Cause.** HAProxy marks such a request as complete once it has the headers, so `wait-for-body` did not wait.

**Fix.** A `tcp-request content` rule with `WAIT_END` goes by the end of the stream, and not by that mark. `haproxy.cfg` now holds such a `PUT` there. An honest one
ends at once, and a body resets the stream. One that has not ended after 11 s gets `400`, so the delay decides nothing.

One difference stays, in which the value is the one stated. If the caller sends no body, and closes its connection without ending the request, the wait
ends too, and the empty value is proposed. No rule can tell the two ends apart, and `option abortonclose` caught only some
(`TestKnownIssueHAProxyTakesAClosedConnectionForTheEndOfAnEmptyValue`).

**Test.** `TestTheShippedProxiesDecideNothingThatANodeRefuses`, which also proposes the empty value in four honest ways, and
`TestHAProxyDoesNotDecideAnEmptyValueWhoseRequestNeverEnds`.

**Cost.** Two more rules for each request. The file needs HAProxy 2.6 or later.
