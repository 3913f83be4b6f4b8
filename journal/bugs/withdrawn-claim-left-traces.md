# A withdrawn claim that was in flight bound its request, or deposed an owner

**Found by:** the design of [withdrawals](../withdrawals.md), which listed both as known issues.

**How it showed.** A claim of `once` that arrived after its withdrawal's `204` made the name answer `422` to every other request. If it was a takeover, the first owner's result was refused, and the name stayed in progress.

**Cause.** Every record bound its name, and a run could end only in the slot directly after its claim.

**Fix.**

- A withdrawal that is stored, and then finds no claim of its call, says so in a second slot. Any claim of that call is then *late*: whoever finds it also finds the withdrawal, so nobody has been told `422` because of it. Its release has a text of its own, and binds nothing.
- An end that loses its slot to a takeover reads that call's withdrawal. If there is one, the takeover has run nothing and never will, so the end takes the next slot. The end of a run that was taken over withdraws its call with another value, so that it is not passed.

The takeover is not undone. Until the first run ends the name is in progress, as it would be without it, but under the takeover's fencing number and owner.

**A wrong guess:** that every void claim could leave the name unbound. But all clients take `422` for final, and withdraw nothing after it. A late copy of such a request could then claim the name, with nobody to run it.
To let the node withdraw a call that it refuses is worse: a late copy could void the claim of a live one, and the action would run twice. The search finds the first as the planted bug "every void claim is late".

**Tests.** `TestAClaimThatArrivesAfterItsWithdrawalBindsNoRequest`, `TestARunCanEndAfterATakeoverThatIsWithdrawn`, and the scenarios `late-claim`, `withdrawn-takeover` and `released-takeover`, with five planted bugs.

**Cost.** The withdrawal of a name that is not bound takes a second small slot, and a second flush. A begin for another request waits for one more read before its `422`, if the first run is still open. A call that meets neither costs what it did.
