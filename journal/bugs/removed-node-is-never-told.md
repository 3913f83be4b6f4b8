# With TLS a removed node never learned that it was

**Found by** the review of 0.1.0.

**How it showed.** Removed machines were installed afresh with the first cluster file, and waited. When the last founder lost its disk,
they founded the cluster again with it, and 20 of 20 decided slots were won again. Also, a node that ran through its removal kept its
open links, and with them the right to propose anything.

**Cause.** The others refuse a removed node's certificate before any map can pass. And an open link was checked again for expiry and
revocation, but not against the map.

**Fix.** A node that refuses a removed one sends it the map in place of a hello (`peer/farewell.go`). The removed node stores that, so it
runs no replica again, and answers every request at once with `503` and the reason. Open links are checked against the map, when it changes and at every beat.

It does not pass requests on, as it does without TLS. A forwarded request carries any identity that the node cares to name, and removing
a machine must end that power.

That fix at first left a read that waits hanging at the removed node until its wait was over, as through an outage. It is now refused too.

**Tests.** `TestWithTLSARemovedNodeKeepsNoReadWaiting`, `TestWithTLSARemovedNodeOnAnEmptyDiskLearnsThatItWasRemoved` and `TestWithTLSTheOpenLinksOfARemovedNodeAreClosed`.

**Cost.** A new kind of first message on a peer connection, which 0.1.0 takes for garbage: a removed node of that release is still not told.
Nor is one whose certificate is revoked, or that reaches nobody who knows. Callers who stay with a removed node are refused from the moment
that its `/readyz` fails, and not only after its next restart.
