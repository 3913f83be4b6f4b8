# The Go client took two gaps to find a group that had returned

**Found by** a model-run test of the clients, as a lead. It was shown on simulated nodes.

**How it showed.** All five nodes of a group came back, while many of the client's other groups and its endpoints stayed away. A call waited 5.6 s more, where [3.2 s was the stated cost](quiet-clients-multiplied-their-calls.md).

**Cause.** A call does not wait for the dial of a node that has failed. So the first trial only opened the streams, and the next came 3 s later.

**Fix.** When a failed node's stream opens, a trial is due in each stopped group in which it holds a seat (`client/backoff.go`).

**Test.** `TestAGroupThatReturnsAloneIsFoundWithinOneGap`.

**Cost.** At most one more trial in a group for each of its nodes that returns.
