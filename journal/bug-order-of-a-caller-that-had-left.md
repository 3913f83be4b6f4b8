# A paused node carried out the orders of callers that had left

**Found by** reading, after [tickets](bug-late-orders-undid-later-ones.md) had mended this for the command line.

**How it showed.** A script sent `retention set` without a ticket to a paused node, gave up, and unset the rule elsewhere. The node woke and set it.

**Cause.** In HTTP/1.1 a node lets a request run on for a while after its input has ended, for callers that close only their sending side.

**Fix.** Just before an order without a ticket takes effect, the node waits 100 ms, and refuses if the caller has hung up. To demand a ticket would break the scripts that follow the manual of 0.2.0.

**Test.** `TestAnOrderWithoutATicketIsNotTakenOnceItsCallerHasGivenUp`.

**Cost.** Such an order takes 100 to 300 ms longer, and gets `409` if its caller closes the sending side.

**What no node can see.** A relay may deliver the request late, and the hang-up later or never. The node then sees the same bytes as of a new order. `TestKnownIssueARelayDeliversAnOrderWithoutATicketLate`.
