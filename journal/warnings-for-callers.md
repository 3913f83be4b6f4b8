# What callers are only warned of

The manual warns callers of some wrong results under default settings. Each warning was asked two things: can the product tell, and would a refusal stop a program that follows the manual of 0.4.0?

| warning | what was done |
|---|---|
| A dying producer decides half a value. | [Refused](bugs/a-failed-producer-decided-half-a-value.md) wherever the producer can be seen. |
| A runner that exits in an outage strands its name. | [It stays](bugs/a-runner-left-its-claim-in-doubt.md), unless it is told to give up. |
| Closing a client loses results. | [A close waits](bugs/a-close-dropped-a-result-on-its-way.md) for each that exists. It cannot wait for an action, which may be what closes it. |
| The middleware stores a timeout's answer. | Stored as a failure that may have been carried out, in [Express](bugs/express-stored-an-outer-timeout.md) and in [Go](bugs/go-replayed-a-payout-that-its-deadline-cut.md). |
| A `PUT` needs no key, and plain HTTP need not name its cluster. | Kept. Both are in the published interface, and every client of ours sends them. |
| `once run` does not compare command lines. | Kept. A line may hold a temporary path or a date, so sound retries would be refused, and the promise is that every caller of a name gets its output. |
| Any exit of 1 to 127 is a final failure. | Kept. Only the command knows whether it had an effect, and the other default would leave every declined job for an operator. |
| `DELETE ?token=` after the action has begun lets it run twice. | Kept. A node sees the same requests as when the `201` was lost. |
| The middleware stores a `5xx`, `401` or `429` for ever. | Kept. A handler may pass on a bank's `429` after it has paid a first invoice, so to release the key could pay twice. |
| Whoever reads the middleware's prefix reads its responses. | Kept. A replay needs them whole, and instances share no secret but that right. |
| A paused leader can still write. | Kept. Only the target can refuse it. |

## Programs of 0.4.0

The examples of 0.4.0 pass against these nodes, and so do 77 of 79 stories of its conformance suite, with its own four clients and its middlewares. Those are the stories of slots, batches, lists, watches, chains, claims, elections, `once` and strangers.
The other two assert what was changed on purpose: that a withdrawal [uses up a fencing number](withdrawals.md), and that a takeover believes the time which a claim states.

## Left as it was

- **The speed of Go's `once`.** A call costs the nodes two to four times the processor time that it costs the client, and about as much as in plain HTTP/2, since either takes 17 reads and two proposals. The client takes 340 to 580 µs against 180 to 340, and its profile is flat.
  The machine was too busy to compare rates: the same run gave 1,733 calls a second, and then 828. To pass plain HTTP/2 would take frames in place of requests, which [was weighed](one-way-to-the-nodes.md).
- **A client that owes 256 MiB.** A bound on memory that drops no debt must refuse somewhere. A begin that claims nothing could check the seventeenth slot too, but a node of 0.4.0 would take it for a claim.
- **The packages beside a starved node.** They have no stream on which to be told of it, so each answer would need a header, and each package a way to match addresses to nodes that it has not dialled. That was not built.
