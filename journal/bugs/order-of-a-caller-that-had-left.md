# A paused node carried out the orders of callers that had left

**Found by** reading, after [tickets](late-orders-undid-later-ones.md) had mended this for the command line.

**How it showed.** A script sent `retention set` without a ticket to a paused node, gave up, and unset the rule elsewhere. The node woke and set it.

**Cause.** In HTTP/1.1 a node lets a request run on for a while after its input has ended, for callers that close only their sending side.

**What failed.** The first fix waited 100 ms, and refused if the caller had hung up. A model-run test of the operator's tools beat it with a round trip of 160 ms:
after a loss, TCP sends the request first and the hang-up a round trip later. A relay may never pass it on. The node sees the same bytes as of a new order.

**Fix.** An order without a ticket is never taken. It gets `409` with a fresh ticket, which only a caller that still waits can use.

**Test.** `TestAnOrderWithoutATicketIsNotTakenOnceItsCallerHasGivenUp`.

**Cost.** Scripts that give orders in plain HTTP as the manual of 0.2.0 says must repeat them with the ticket, and the command line of 0.2.0 can give none to a new node.
Stewards do not use these routes.
