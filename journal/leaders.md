# Leaders

## The problem

"Which region leads shard 412?" was answered by an example with a slot for each term. It had no heartbeat, so the caller had to guess that a leader was dead,
and the leader was never told. To find the last of 100,000 terms it read all of them from the feed.

## The design

An election is a [chain](chains.md) that no request can name: `NAME` U+001F `t`. Each entry begins a term or resigns it, and is appended only directly after the head that its author has read.
So a term has one holder whatever the clocks do, and the leader is the head. A token is the key of its append, so it wins at most one term. The rules are in `internal/core/election`, and [silence.md](silence.md) says how they got there.

The timer is the [heartbeat](once-in-the-server.md#the-heartbeat). An election has one, in its chain's group, and the number that beats is that of the head.

- A campaign beats *before* it appends. So a new term is never silent, and no node compares its clock with another's.
- A renewal reads the head, and beats if that is its own and not yet silent. The holder counts four fifths of the lease from when it *sent* the last answered request. A term that has lapsed stays so.
- A rival takes over if a majority had heard nothing for the lease *when it began to ask*. Reports from different moments would not do: the beats may have reached a different majority each time.

So the holder has been told before a rival wins, if clocks run at about the same speed. A suspended machine breaks that, and so could a node that beats by a map that is out of date for longer than the lease. The term still fences.

| how a holder renews | verdict |
|---|---|
| a number in its client's one heartbeat, as runs of `once` do | Argued, and not built. One beat would serve 1,000 terms. But a beat cannot say "you are deposed", a new term would be silent until the next beat, and Python's child would keep a term whose holder cannot be told. |
| **a request for each term** | Kept. It is one call for `curl`, and the same short loop in each client. 1,000 terms with a lease of 10 s made 500 requests a second, [now 2,000](bugs/a-cut-of-half-a-lease-ended-terms.md), and write nothing. |

A campaign never waits at a node, or its holder could not tell when its lease began. Clients wait by `GET`. They draw a token for each attempt, so a win whose answer was lost costs one lease.

## Where it meets the rest

| | |
|---|---|
| rights | Those of `NAME`: read to observe, and propose for the rest. A token belongs to an identity, and only its hash is stored. Whoever may append to the chain `NAME` cannot forge a term. |
| rate limits | A campaign or a resignation counts as a proposal, and the others as a read. Renewals and resignations go ahead by their route, on connections of their own. |
| seals | The holder may go on renewing, and nobody succeeds it. A campaign at a vacancy, a resignation and a wait get `410`. |
| retirement | A prefix takes an election whole. Every call then gets `410`, so the holder is told at its next renewal, and the terms never begin again. |
| trimming | There is none. A term costs two entries and two key records, and one more of each for a repeated campaign, and a trim would keep the records. |
| the feed, listings and exports | They carry the chain's slots. A silence is in none of them, so an observer asks for the election. An import is refused if the cluster has other terms under that name. |
| a restore or recovery with gaps | Terms may be lost off the end, or all of them. Each entry names its cluster, and such a cluster has a new id. Its first term is the time in microseconds, if that is higher than the next number. So it is above every lost term, unless the clock has gone back since the previous restore. An import that brings no entry of an election cannot be noticed. |
| a half-done upgrade | As for chains: `503` until the map has format 5, and `404` from a node of 0.3.0. |

## Figures

One call at a time, with five nodes, TLS and the client on two cores of a busy machine (`BenchmarkElectionCall` in `sdk/conformance`, one run of 200). These are medians in ms.

| | Go | Python | asyncio | Node | Java | Node through the proxy |
|---|--:|--:|--:|--:|--:|--:|
| campaign in a new election | 3.9 | 7.4 | 7.0 | 5.7 | 9.0 | 6.6 |
| find the leader | 1.7 | 4.0 | 3.7 | 3.6 | 3.9 | 2.9 |
| from a resignation until a waiting rival has won | 5.2 | 7.9 | 7.4 | 7.0 | 9.4 | 7.8 |

In one trial there, a Go client won 1,000 elections in 1.0 s. With a lease of 10 s it lost none of them while one node was frozen and another dead for 15 s.
The leader after 3,000 terms took 1.7 ms, and 14 ms at a node that had just started.

A quarter of the simulator's seeds hold an election, and require that a holder has been told before a later term begins. Without the beat before the append, all of thirty rivals won a term each, one after another.
