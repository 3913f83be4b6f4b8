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

**Fix.** A single proposal whose value begins with `once/2 ` is urgent. The value is the sign so that the proxy sees it too. Claims count,
since a claim states when it was sent, and one that has queued looks silent as soon as it wins.

- Go gives such calls a window, a place in the queue and a hedge of their own (`client/urgent.go`).
- The packages send them through a second set of connections, with its own budget, and in Java its own thread.
- A place at the head of the queue does not help if the batch has used up the rate. So while nodes shed and a record is open, the other calls wait.
  They do not wait otherwise, since a record for a stopped group would then hold up the calls of sound ones.
- Java takes each response from its body's subscriber, waits on a queue, and completes the caller's futures on its own threads.
  Probes use the blocking `send`, so that they learn of a failed connection without the pool. Using that for every request would take two threads for each open wait.

**Tests.** `TestTheRecordsOfOnceDoNotWaitForABatchThatUsesUpTheRateLimit` in `client`. In `sdk/conformance`,
`TestAnOwnerKeepsItsClaimAndRecordsItsResultAheadOfItsClientsOtherCalls` and `TestNoCallOfJavasNeedsTheCommonPool`.

**Cost.** A package that runs actions has two connections to each address. Over a rate limit, other calls pause for up to 2 s at each record.
A node does not tell records from other calls, so a flood from another client of the same identity can still delay a renewal.
