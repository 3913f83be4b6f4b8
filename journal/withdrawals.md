# Where a withdrawal of `once` is stored

## The problem

A withdrawal was a release in the name's log. Beside another's run there was no slot for it, so it [stored nothing](bugs/withdrawn-claim-won-later.md). On an unclaimed name it [had to name a request](bugs/withdrawal-bound-the-empty-request.md).
The search missed both: its promise was only that a withdrawal leaves no *free* name to a late claim, and each withdrawal there had its request.

## Options

Only the last was built.

| option | against it |
|---|---|
| Refuse the withdrawal until the other run has ended | That may be never, and a caller that exits cannot wait. |
| A new kind of record in the log, between a claim and its end | It orders the withdrawal exactly. But a node of 0.4.0 and a client of 0.3.0 would lose a result to it, so nothing could be confirmed during an upgrade. Gap fillers, listings and the shortcut through long logs would all have to learn of it, and each outage would lengthen logs. |
| **A slot for each withdrawn call, `NAME/once/w-CALL`** | Kept. It is a plain slot, so it needs no new format, and it is sealed, retired and exported with its name. It has no order with the log, which the next section deals with. |

## A claim that is already on its way

A begin reads the slot along with the log, and again after each wait. That stops a frozen node and a waiter. It cannot stop a proposal that was sent just before.
To have the claimer look again afterwards would cost every first call a round trip, and still fail if that node died. So the claim is *void*: whoever finds an open claim reads its call's slot.
A begin then releases it, and a look reports it as released. This also clears what a node of 0.4.0 has claimed for a withdrawn token.

Such a claim has used a fencing number, just as if it had arrived a moment before the withdrawal. At first it also [bound the name to its request, and as a takeover deposed a live owner](bugs/withdrawn-claim-left-traces.md).

## A late copy after a takeover

The search now requires that no name is stranded once all requests have ended. That needs one more rule. A caller runs and is taken over, the second run releases the name, and a late copy of the first begin claims it.
To forbid every second claim would fail a caller that never heard of its first. So the end of a run that was taken over withdraws its call.

`go test -tags heavy ./internal/core/once` searches sixteen scenarios completely. The largest has 260,000 states.
