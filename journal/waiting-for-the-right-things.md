# Waiting only for what can still come

> **Superseded in part.** [Room before the deadline](room-before-the-deadline.md) replaced the way that an abandoned
> round is recognised, and took up [what is left](#what-is-left).

Four small ways to miss promise 4 were left. Each was a call that waited for the wrong thing. A throwaway build logged
each retry, rejection and hedge, and each call over 0.9 s, with its slot. The trials are of `verdict chaos` at the peak,
on one 8-core virtual machine, with the builds in turn.

## A round that nobody works on

A read that meets a vote waits for that round to end, and a rejected round waits for its rival. Over links of 50 ms each
wait is about 750 ms, and [two of them](a-node-that-does-not-hear.md#what-is-left) are a refusal. Four returns of a bare
majority showed such a read again, at 1,363 ms.

Two cures had been suggested. To retry every first rejection at once would also hurry real duels, and to tell the
promise in the reply to a query would change the core. Neither was built, since the replica can already tell. **A
proposer asks every seat, so a round that shows only in other seats' replies is not at work,** or cannot reach this one.
Such a round now gets one more round trip to be heard, and at least 25 ms (now in `host/rival.go`). On a simulated
clock, a read gets past an abandoned vote and an abandoned promise in four round trips
(`TestAReadDoesNotWaitForRoundsThatWereAbandoned`).

The first version made slow disks worse: 91 retries in a minute where there had been 5, each a rival round.

**Wrong guess:** that the Accept had been put aside for a read of the disk, and so gone unnoticed. That can happen and
was mended, and there were still 85. The reply was one to an *earlier* read of the slot, which had ended since. Now "I
have a vote" counts as news only at a replica that has none, and there were 4.

What is left is a replica whose *own* vote is the abandoned one. It cannot tell how old that is, and waits once. In
twelve returns such reads took up to about 1.25 s, and none was refused. Keeping the time of recent votes should cure
it, at a cost to every decision. We took the margin for enough and did not build that, which [was wrong](#what-is-left).

## A rival that undoes a round

When flushes suddenly took 450 ms, the slow calls all began in the first moments. The Go client had asked a second
replica, before anything could show that all were slow. That replica's higher ballot
[took the place](slow-is-not-overloaded.md#slow-disks) of the votes that still waited for their flush, so the slot
needed two phases more: up to 1.8 s.

Earlier cures had each tried to guess better when not to hedge. This one makes a hedge harmless: **a new ballot yields
to a vote until that is flushed** (`host/yield.go`). It has no timer and no constant.

| six spells of 300 or 450 ms a flush, on three or five disks | calls over 1.2 s, in each run of 880,000 requests |
|---|---|
| before | 16, 21, 16 |
| with the first two versions of the cure above | 32 and 12, one of them refused |
| both cures | 4, one of them refused; 2 |

Those that are left were a witness's, and came from a Go client that asked a replica other than the home. Such a call
can still need two phases, and at 450 ms a flush that is all of its time.

Also thought of: holding both replies in the core, which would have meant searching every proof again; and having any
proposal that meets a vote wait like a read, which would slow every call whose home is deaf.

The longer deadline for slow disks was 1.9 s, from 200 ms a flush. On a starved machine 3 of 24 short seeds were refused
just after 2 s, and we suppose that this was why. It is now 1.85 s, and holds only from 350 ms, below which two phases
fit into the usual one. Then one seed in 29, on such a machine, still had two refusals after 2.09 s, at nodes that were
cut off. That was not traced. But a node that is cut off flushes no more, so one slow flush would have stood for ever,
also for groups that it is not in. The longer deadline is now only for a replica that votes with a majority.

## A majority that is known to be missing

In a cut into three parts, [the audit](auditing.md) saw a few refusals take 2.01 to 2.05 s. A node that knew of no
majority refused a crowd at once, but let 64 calls wait for a second each, and the handshakes before that can take
another. The second is now a half, for any number of calls. That made a rule for crowds of over 256 needless, along with
the count of replicas that each call awaited.

## A neighbour that has one

A crowd was refused for 1.5 s after *any* time-out, even while a neighbour served all the other calls. The node now
counts time-outs against answers that took a majority, and refuses at once only while the time-outs lead.

The test for that found another wait. A suspected neighbour ranked no better than a node that is down, so a call could
spend up to 400 ms on each of those first.

## What is left

The first two have since been mended, and the third bounded: see
[Room before the deadline](room-before-the-deadline.md).

- **`far-outage` could still break promise 4.** Of eight runs on d0cc3f8, one refused one read: 1 of 7.2 million
  requests. It came to the restarted node of a bare majority at 50 ms, for a slot that this node had been asked to
  propose just as it was killed, 40 s before. So its own vote was probably the abandoned one, but that build logged no
  retries. By reading, the call also asks a second replica after 750 ms, and if the two then reject each other, each
  takes the other for a rival at work and waits in full. Untried: a vote for a ballot of this seat's own earlier boot is
  known to be abandoned, at no cost. That would not cover a vote for another seat's ballot.
- **Two slow replicas in a row.** A call gives a replica that still talks seven usual waits, up to half of its time. On
  a starved machine whose decisions took 70 to 200 ms, `slow-reads` had 3 of 58,633 requests refused. By reading, the
  two nodes with slow reads came first for those slots, so the call never reached a third. A cap of a third would cure
  that, but starts rivals sooner on slow disks, and has not been measured.
- **Two phases at 450 ms a flush** take up to 1.8 s, and a node whose own disk is quick gives up at 1.5.
- The shorter deadline of a minority was not timed by itself with TLS. Its evidence is the audit's later rounds.
