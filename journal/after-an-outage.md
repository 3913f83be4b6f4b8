# The crowd after an outage

> **Superseded in part.** A node without a majority still refuses at once, and handshakes still take turns. Their order
> [has changed](handshake-storms.md), and so have
> [the time that a call waits](retrying.md#a-majority-that-is-known-to-be-missing) and
> [admission after an outage](coming-back.md).

## The problem

The [audit](auditing.md) offered the peak to five two-core machines, with TLS, from clients that open a connection
whenever none is free and try three nodes. That is what a pool of HTTP workers does. No answer was wrong, but
**1,573,827 of 21.7 million requests that were owed an answer got none in time.** After a pause, an outage or a loss of
power the nodes refused most requests for 10 to 60 s. Three nodes that were all running logged that they could not reach
each other.

The loop: a call that waits holds its connection, so the next call opens another. A minority held each call for a
second, so clients opened thousands a second. Every handshake ran at once on a goroutine of its own, and heartbeats and
votes queued among them. Calls then waited longer still. `verdict chaos` had never seen it: it runs without TLS, and its
load shunned a failing node and silently stopped at 1,500 connections.

## What was tried

The trials took about 150 s: one node frozen, then two; three killed; all killed; all rebooted. The later ones also kill
and restart two. Each was run once.

| | owed, and not answered in time | neither answered nor refused in 2 s |
|---|---|---|
| The whole audit, before | 1,573,827 of 21.7M | 90,340 |
| Trial: refuse a crowd at once, after the first call has timed out; one handshake at a time, newest first, sent away after 1.5 s | 1,192 of 3.5M | 2,467 |
| The whole audit: do not wait for that time-out if 256 calls are in flight; send away after 2 to 4 s | 1,056 of 22.3M | 2,724 |
| Trial: two handshakes at a time, and one turn for each flight of a handshake in place of each read | 4 of 3.9M | 134 |
| Trial: verify a certificate once for all its connections; send away after 2 to 3 s | 0 of 4.0M | 0 |
| The audit's cuts and losses of power, 300 s | 3,092 of 7.3M | 24 |
| Trial of four reboots of all, on slow disks: admission opens sooner after a stall | 0 of 3.2M | 0 |
| The whole audit, twice, with all of that | 53,228 of 22.3M, and 0 of 23.3M | 1,231 and 888 |

So the collapse is gone, but the trials flattered: [some of it remains](../docs/promises.md#not-always-kept).

The first step is not these changes' alone. Between the first two rows, catching up came to cost
[what was missed](store-change-log.md), which ended the minute of copying after a loss of power. And the recorder
stopped closing its idle connections when a request timed out, which had added handshakes of its own.

## What was kept

- **A crowd is refused at once** (`node/outage.go`). While a group is known to lack a majority, 64 calls wait as before,
  in case it returns, and the rest get their `503` without holding a connection. Known decisions are still told. A node
  with few clients behaves as it did, and so does one that reaches a majority by way of another node, since no crowd
  forms there.
- **Handshakes take turns** (`server/port/turnstile.go`), on half of the threads. A turn is never held while waiting for
  a client, so a slow one blocks nobody. The newest goes first: after a pause the oldest have no client any more, and
  each that succeeds gives a pool a connection that spares it many others. The price is that in a burst the unlucky are
  cut off after 2 to 3 s, where all would have been late. That [did not last](handshake-storms.md).
- **After a stall, admission doubles its limit** in each period without a time-out. It had allowed as many calls as were
  answered in the last 100 ms, which on slow disks is hardly more than were let in. One node thus shed for 2 s after it
  was well again. A Go client narrowed its window to that node, and 2,966 of its calls queued there while the other
  replicas were idle. [Both rules have since been replaced](admission.md#the-second-slow-is-not-overloaded).

## Wrong guesses

- *One turn is half of two cores.* It was far less. On a busy machine each hand-over waits for the scheduler, and a
  handshake read its client's two flights in several pieces, each with a turn. All that was left in the third row was on
  the slowest machine, in that queue.
- *The late requests of the first trial are the retries of those that were sent away.* They began before anyone was. The
  recorder had run out of ports to the frozen node and stalled. It now runs on two machines, with half of the load each.
