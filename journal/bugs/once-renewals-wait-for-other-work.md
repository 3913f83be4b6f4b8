# A live owner of `once` lost its claim to its own program's other work

**Found by** a model-run test of the clients, with no fault.

**How it showed.** The action ran twice at the same time.

- Java: `once` was called from a parallel stream, with slow actions. All four orders were charged twice.
- Go: the action made a `ProposeMany` of 10,000 under a rate limit of 100. Each renewal waited 8 s, against a time of 6 s.

**Cause.** A renewal was an ordinary proposal, and shared whatever ordinary proposals share.

| client | what was shared |
|---|---|
| Go, and so the proxy | each link's queue and window, the turn for a hedge, and the group's backoff |
| the three packages | the connections with their limits on streams, and the budget for retries |
| Java | the client's one thread, and the common pool, on which the JDK completes `sendAsync`. On a thread of that pool `CompletableFuture.get` also runs other tasks while it waits. |
| all | the identity's rate limit |

**Fix.** A single proposal whose value begins with `once/2 ` is urgent. The value is the sign so that the proxy and the nodes see it too. Claims count,
since a claim states when it was sent, and one that has queued looks silent as soon as it wins.

- Go gives such calls a window, a place in the queue and a hedge of their own (and [later connections](renewals-behind-large-values.md)).
- The packages send them through a second set of connections, with its own budget, and in Java its own thread.
- A node lets them in by a bucket of their own, and charges them to the common one as well. So an identity's rate stays what it was.
- Java takes each response from its body's subscriber, waits on a queue, and completes the caller's futures on its own threads.
  Probes use the blocking `send`, so that they learn of a failed connection without the pool. Using that for every request would take two threads for each open wait.

**What failed.** The first fix left the nodes alone: while they shed calls and a record was open, the client held its other calls back.
With 6,000 proposals open, an asyncio owner still lost its claim. Calls that are already in a socket cannot be held back, nor can another client's.

**Tests.** `TestTheRecordsOfOncePassAFloodAndStillCountAgainstTheRate` in `server/tenant`, and `TestTheRecordsOfOnceDoNotWaitForABatchThatUsesUpTheRateLimit` in `client`. In `sdk/conformance`,
`TestAnOwnerKeepsItsClaimAndRecordsItsResultAheadOfItsClientsOtherCalls` and `TestNoCallOfJavasNeedsTheCommonPool`.

**Cost.** A package that runs actions has two connections to each address. A node of 0.2.0 still refuses a renewal over the rate, which is then tried again.
