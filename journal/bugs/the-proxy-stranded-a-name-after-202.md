# The proxy stranded a name of `once` after it had answered `202`

**Found by** a model-run test of the clients.

**How it showed.** One node froze for a second. A caller of the proxy was told that another's run was in progress, and left. The owner released the name, the node woke, and 29 of 100 names stayed in progress for a caller that nobody had told to run.

**Cause.** The proxy had hedged the begin, and its first copy lay at the frozen node. A client withdraws such a copy. But the proxy's caller has had a clean answer, and the proxy must not withdraw a token with which that caller may ask again and run.

**What failed.** To cancel the copy left 2 to 8 of 100, since in HTTP/1.1 a node sees a hang-up only some time after the request. To answer `503` while a copy is out would be true, but one frozen node would then cost answers.

**Fix.** Each copy carries the header `Verdict-Last-Fence`, and claims no run with a higher number. The proxy begins with 1, and raises it only when it has been told that the name is released or its owner overdue. After a `202` that run is another's, so no copy can win.
Overtaken copies of a begin or a campaign are cancelled too, which helps beside nodes of 0.4.0: those ignore the header.

**Test.** `TestABeginClaimsNoRunBeyondItsLastFence`, `TestARelayedBeginMayClaimOnlyTheRunThatComesNext` and `TestACopyThatCouldStillClaimIsCancelledOnceAnotherHasLost`.

**Cost.** Through the proxy, a name's second or later run takes one more round trip. If an overdue owner beats again between the two, a late copy may still take over once it is overdue anew.

The proxy also answered `403`, which says that nothing has changed, to a begin of which an earlier copy was in doubt. That is now a `503`, as for a proposal (`TestARelayedBeginThatIsDeniedInDoubtHasAnUnknownOutcome`).

At first a begin that might not claim ended with a plain look. If a repeat's own first request won just then, it was told `202`, in 199 of 1,500 tries. It now finds its claim (`TestABeginThatMayNotClaimIsNeverToldThatItsOwnRunIsAnothers`).
