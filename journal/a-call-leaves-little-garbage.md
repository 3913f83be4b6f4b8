# A call leaves little garbage

**At 30,000 decisions a second the p99 fell from 2.3-13.5 ms to 2.0-4.1, and was under 3 in five runs of six. The nodes did not change.**

## The problem

The caller's own collections met 29 to 51% of the slowest calls at that rate. A proposal of 64 bytes left about 980 bytes in the Go client, by the sizes of its objects. Of those 640 were the call, with its first attempt, and 112 the request, which options made escape.
The comparison's driver added about 700 for two generators of random bytes.

## The design

A client uses a call's memory again (`client/reuse.go`), and options act on the request inside it. What is left is the copy of the value, the key, and the answer, twice: about 220 bytes.

If anything still pointed to a call, a late reply could answer another. We saw three ways.

| option | |
|---|---|
| count the references | every list and timer would have to count, and one slip is a wrong answer |
| give attempts memory of their own, and never use that again | simplest, but it leaves 130 bytes and an allocation |
| **use a call again only if its first attempt was answered, and it was never in a list that outlasts calls** | chosen. Hedged, shed, backed-off and given-up calls go to the collector as before |

A link kept answered attempts among those that it watched, until its timer swept them. That list is now linked through the attempts, and an answer takes its attempt out.
A call is cleared without the lock when it is given back, so the race detector reports any other user. `TestACallIsUsedAgainOnlyWhenNothingPointsToIt` goes through hedges, shedding, backoffs and a surge.

**The driver changed too, for every contender alike:** it keeps its generators, and makes the same names and values.

## What it gains

`compare --test latency --rate 30000 --warm 2s --length 15s`, with TLS and data in memory, on twelve cores of a machine whose other twenty ran a crowd. The builds ran in turn. No answer was wrong.

| | the load's collections | p50, ms | p99, ms |
|---|--:|---|---|
| before | 8 | 1.1 to 1.2 | 13.5, 4.1, 3.2, 5.0, 3.6, 2.3 |
| both changes | 3 | 1.1 to 1.3 | 2.1, 2.0, 2.0, 4.1, 2.3, 2.5 |

The two were not timed apart. By the bytes, each is about half. `BenchmarkPropose` makes 6 allocations, with its stand-in for a node.

## The home's own cost

We looked for the same at the node, in one profile of `flat-random --go-client` for each build. Both decided 206,000 a second.

| % of the nodes' time | 0.4.0 | with [the one gate](one-gate.md) |
|---|--:|--:|
| all that a stream's reader does, up to the writes to peers | 16.3 | 16.4 |
| of that, reading and decoding | 3.0 | 2.8 |
| the gate, without the node beneath it | 0.50 | 0.54 |
| `AskAll` | 6.7 | 6.6 |
| answering | 1.9 | 2.1 |

**The gate has added nothing to a plain proposal.** No function of the stream or the gate takes 0.6% by itself, so they were left alone.

## `once` is bound by the nodes

| thousand a second from 256 callers, on a busy machine | |
|---|---|
| plain HTTP/2 | 9.1, 11.4, 8.6, 8.2, 12.0 |
| the Go client, in turn | 8.0, 8.7, 6.9, 7.0, 10.9 |

It had been 3,100 before [it took the proposals' way](one-way-to-the-nodes.md). **It still does not pass plain HTTP/2.** With either the nodes are full: a run takes them about 430 µs, for two proposals and 17 reads of undecided slots, which look for records beyond a gap.
Only fewer reads would gain much, and that is a rule of safety. The Go client's requests also carry a fingerprint, an owner and a heartbeat, on two connections, and reading them takes 6.6% of the nodes against 4.7. We did not find the rest of the difference.

Four in five of its ends are forwarded, since they go to the home of the claim's slot. Sending them to the home of their own slot was not tried.
