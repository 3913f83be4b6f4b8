# Waiting reads

A node holds many thousands of reads that wait for a decision. They must cost it next to nothing, or they take the place of
proposals.

## The problem, twice

At first each waiter read its slot again every second, in case the news was lost, and a crowd
[overloaded the node by itself](reading-it-as-a-newcomer.md#the-limit-on-waiting-reads-was-never-reached). So they drew
lots, for about 2,048 polls a second. Later a poll that was shed no longer ended its wait. It was made again a second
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

The last row (`node/wait.go`, `node/watches.go`). A waiter reads at the start and at the end of its wait, and has no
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
