# The shipped balancers decided what a node would refuse

**Found by** the review of 0.1.0.

**How it showed.** Some seventy odd requests were sent to a node, and through each balancer. Through nginx, HTTP/1.0 without a length decided
the empty value, and `Transfer-Encoding` in HTTP/2 decided the chunks' framing. Through HAProxy, an HTTP/2 body longer than its
`Content-Length` decided a prefix, and a missing one the empty value. And when nginx sent a `PUT` again that had won, a node
with other rights could answer `401` or `403`.

**Cause.** A balancer writes the request anew, and the node sees nothing wrong with it.

**Fix.** Each file refuses these itself. HAProxy waits for a `PUT`'s whole body. nginx passes on every `Idempotency-Key`, and turns a
refusal that follows an earlier try into `503`. Neither merges slashes, which is now tested with a stock request.

Two differences stay, in which the value is the one meant: nginx takes chunks whose lines end without a carriage return, and
HAProxy takes `Content-Length: 5, 5`. [A length of 0 before a body](haproxy-believed-a-length-of-zero.md) needed a rule of its own.

**Test.** `TestTheShippedProxiesDecideNothingThatANodeRefuses`, `TestAProposalThatNginxSendsAgainIsNotCalledDenied`.

**Cost.** HAProxy drops a `Content-Length` that comes with chunks before any rule sees it, so it refuses every chunked `PUT` in HTTP/1.1.
Its buffers take 96 KiB and not 16. Behind nginx, a `PUT`'s `401` or `403` has a general detail, and an empty `Idempotency-Key` gets `400`.
