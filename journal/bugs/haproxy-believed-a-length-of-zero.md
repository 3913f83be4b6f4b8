# HAProxy decided the empty value for a request that had a body

**Found by:** not recorded.

**How it showed.** An HTTP/2 `PUT` stated a length of 0, and then sent a body. A node refuses that. Through HAProxy 2.6 it decided the empty value.

**Cause.** HAProxy marks such a request as complete once it has the headers, so `wait-for-body` did not wait.

**Fix.** A `tcp-request content` rule with `WAIT_END` goes by the end of the stream, and not by that mark. `haproxy.cfg` now holds such a `PUT` there. An honest one
ends at once, and a body resets the stream. One that has not ended after 11 s gets `400`, so the delay decides nothing.

That wait also ends if the caller closes its connection without ending the request, and the empty value was then proposed. We tried these, each
against callers that close, half-close, or send `GOAWAY`:

- `option abortonclose`, with and without `http-reuse never`, stopped no caller that half-closed. HAProxy has begun to connect before it acts on the close.
- A Lua fetch of `txn.req:may_recv()` stopped them all, but needs a second file and a HAProxy with Lua.
- With `abortonclose`, HAProxy does drop such a request between two attempts to connect. That stopped them all too, and is what we ship: the backend `verdict-empty`
  tries a closed port first, and then a node. It rests on no timer, but on how HAProxy orders its work, and was tested with 2.6 on Linux only.

**Test.** `TestTheShippedProxiesDecideNothingThatANodeRefuses`, which also proposes the empty value in four honest ways,
`TestHAProxyDoesNotDecideAnEmptyValueWhoseRequestNeverEnds`, `TestHAProxyDoesNotTakeAClosedConnectionForTheEndOfAnEmptyValue` and
`TestHAProxyCarriesAnEmptyValuePastANodeThatHasJustDied`.

**Cost.** Three more rules for each request. The file needs HAProxy 2.6 or later, and lists the nodes once more.
An empty value in HTTP/2 costs a refused connection on loopback, and a second more if only one node passes its checks. It is not proposed if its caller has already closed.
