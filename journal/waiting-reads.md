# Waiting reads

A node holds many thousands of reads that wait for a decision, as [its memory allows](../docs/security.md#limits). They must
cost it next to nothing, or they take the place of proposals. **So a slot is polled once for all who wait for it, and many slots
only while the node is not busy.** The first two rounds were before [admission](admission.md) was replaced.

## The limit was never reached

The docs promised 65,536 on a node. Each waiting read asked a majority again every second, in case it had missed the news,
so a crowd of them overloaded the node by itself, and a poll that was shed ended its wait with `429`. So they drew
lots, for about 2,048 polls a second. A waiter that missed the news may learn it later for that, half a minute on average
in the largest crowd; the read at the end of its wait is always made.

| 60,000 waits on 600 slots, begun over 15 s | thrown out with `429` |
|---|---|
| each polls every second | 42,877, 49,252, 44,187 |
| they take turns | 1,003, 1,239 |

That was five nodes in one process, on a machine with four times more runnable threads than cores.

**Wrong guess:** that the test of this limit would be a formality. It was the only limit of the three tested that was wrong.

## An overload that fed itself

Later a poll that was shed no longer ended its wait. It was made again a second
later, *without* the lot.

That looked harmless, and every test passed on a fast machine. On a slow one the audit's probe
`TestANodeHoldsItsWaitingReadsAndNoMore` failed: a proposal got `429`, and all 65,536 waiters timed out. Once some polls
are shed, their repeats get more shed, until every waiter polls every second again. The overload then feeds itself for
as long as they wait. One core (`taskset -c 0`) is enough to show it.

## What was tried

All five nodes and their caller shared one core.

| | 65,536 wait for one slot: the probe | 60,000 wait for a slot each: proposals refused, of 100 |
|---|---|---|
| each waiter polls, and repeats what was shed | failed twice of twice | 7, 5, 2, 2, 0 |
| one poll for a slot, and no repeats | passed twice, in 21 s | 13, 6 |
| the same, and a crowd polls only while under 128 calls are in flight | passed | 0, 0, 0 |

The wrong guess was that the second row would do. A limit on the *rate* of polls does not limit how many are in flight:
on a node that is short of processor they pile up at the door, which cannot tell them from proposals.

## What was kept

The last row (`node/wait.go`). A waiter reads at the start and at the end of its wait, and has no
timer in between. News of a decision causes one read, whose value goes to all who wait. To share it is safe, since a
decision never changes. "Undecided" is never shared.

The price: if the news is lost, or its read is shed, on a busy node with more than 128 slots awaited, the waiter may not
learn the decision until the node is calmer or its wait ends.

## A third time, through memory

A node used to hold 65,536. On net/http each has a goroutine and buffers, counted as 16 KiB, so that many would break the
bound of 1 GiB. The memory budget therefore stopped them at 18,370, and the same probe showed what we had missed: with the
budget spent, the *proposal* that they waited for got `429`, for as long as they waited.

Now a read begins to wait only if its connection and its identity would still have 16 MiB, which is a thousand calls. That
leaves some 17,400 waits. Several identities that all hoard waits can still take that room from the greediest of them.

## A client that closes its half while it waits

It got `503` at once. A server cannot tell such a client from one that has gone: both send one FIN.

| option | against it |
|---|---|
| End the wait at once, as before | The client was promised its wait, and "no majority" is false. |
| Wait it out | A client that has gone holds a descriptor for up to 24 hours, and giving up a long poll is ordinary. |
| **Wait ten seconds more, then end as if the time were up** | A half-closed client that asked for longer gets a true `404` early. |

The worse fault was found beside it. Every abandoned wait was counted as `unavailable`, which feeds a critical alert, so
impatient clients could have paged someone about a healthy cluster. It now ends with a read, and is counted as what that
read found.

**Wrong guess:** that the half-close was a matter of manners. It was also a false alarm waiting to happen.
