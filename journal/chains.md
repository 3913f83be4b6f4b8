# Chains

## The problem

Invoice numbers, a shard's terms and the runs of `once` are all a chain of numbered slots. By hand, an append proposes for slot n+1 and
moves on if it loses. Forty callers then spend forty proposals on each number, get 200 to 550 a second, and one of them lost 321 times running.
To find the head, the example reads every term. A caller that dies cannot find out which number it got. A retirement by byte order cuts the
chain in the wrong place. And anyone who may propose can take slot n+1000, and so wedge it.

## The design

A chain `C` is two kinds of ordinary slots. Paxos does not know of them.

| slot | value |
|---|---|
| `C` U+001F `b` INDEX | a *batch*: the number of its first entry, and for each entry its value, its identity and the hash of its key. Indexes run from 1. |
| `C` U+001F `k` HASH | a *key record*: the index of the batch that has this key |

No request can name these, since a name has no control character. So no plain proposal forges, forks or wedges a chain, and every
name that worked before still does. The slot `C` and the chain `C` have nothing to do with each other. All slots of a chain are in the group of the name `C`.

**One rule gives one number for each key:** batch n+1 is proposed only by a node that knows batch n, has seen the records of all its keys decided,
and has *then* found no record of any new key. So a batch exists only if all keys before it are recorded. Two nodes that race with the
same key propose for the same slot, and the loser starts again from the winner's batch. A retry costs two reads, however long ago its entry was appended.

**The head** is the last batch. A node gallops from the last one that it knew: 1, 2, 4 … further, and then bisects. One read is enough if nothing has changed.
It is linearizable because the search ends between a decided slot and one that was undecided after the request began.

**Speed.** A node passes each append to the first node of the chain's group that seems to be up. That one puts all waiting appends into a batch, oldest first, so none starves.
It answers as soon as the batch is decided, and writes the key records while the callers come back. Any node may do this at any time: a wrong guess or a timer
only makes two nodes compete for a slot.

**A trim** is a retirement of the batches before one that exists. So it never takes the head, and a retired slot can never be won again. Key records stay.

| a retry with its key | gets |
|---|---|
| with the same value and identity | the same number |
| after its entry was trimmed, or lost in a restore | `410` retired, or from a node that has not heard of the trim the same number. Never another. |
| with another value, or as another identity | `422`, and nothing is appended |

A refusal of `after=N` is final if N is below the head. If N is beyond the head, it is true only of that moment, since a delayed copy of the request could meet N later.
So it has a problem type of its own, and whoever still has such a copy in flight reports an unknown outcome.

## Where chains meet the rest

| | chains | leaders, `once` and claims, when they are built on chains |
|---|---|---|
| rights | Those of the name `C`: propose to append, read to read. A trim deletes, and leaves a marker in every group, so it needs an administrator. | Each needs its own letter after the separator, or an appender could forge a term. A claim needs the right to every name. |
| rate limits | An append counts as a proposal of its size, and a page as a listing. The node that was asked charges it, and internal reads are free. | A replay is one read. Heartbeats stay outside chains, and need a lane of their own. |
| seals | A prefix holds all of a chain or none. The head and entries stay, a retry gets its number, and a new append gets `410`. If a key record is sealed undecided, the next batch is never proposed. | A sealed term cannot be taken over, and a sealed run cannot end. Both must say so. |
| retirement and retention | The separator sorts below every byte of a name, and ends a date. So no prefix, bound or watermark that an administrator can type cuts a chain: it goes whole, and gets `410` for ever. `retire --slot C` is about the slot. | A claim's deciding slot must outlive all its names, so a pointer to a retired one must mean "unknown", and never "free". |
| feed and listings | They show the chain's slots as they are, so a seal's digest covers the entries and agrees with `list --digest`. Keys are hashed. A trim's span is [named like any retirement](bugs/trim-was-hidden-from-listings.md). To follow entries in order, read the chain. | To observe a leader is to follow its chain. |
| export, import, backup | The slots and the trim are carried like any others. An export gives a group in order of name, so it reads the key records after the batches. The slots have no owner, and an import needs no flag for them. An identity is inside each entry. An import is refused if its batches do not fit the head that the cluster has. | The same. |
| restore or recovery with gaps | A gallop would stop at a gap, and an append would fill it with numbers that later batches have. So a node first lists what lies beyond the apparent head, and goes on after the last batch that is left. Entries in a gap get `410`. A key record is believed only if its batch has the key. What is lost off the end is given out again, as with any lost slot, and a key whose record is lost can get a second number. | A lost term can be given again, so fenced resources must be reconciled. A gap replaces the bridges of `once`. |
| home rules | They go by prefix, so the chain's slots and its first node are in the rule's zone. | The same. |
| half-done upgrade | A node of 0.3.0 would send the slots to other groups, leave them out of exports, and fail on a trim in the ledger. So all chain calls, and imports of chain slots, get `503` until the map has format 5. | They share that format. Old `once` clients need a record in their own log that makes them wait. |

## Figures

Forty callers with values of 100 bytes, five nodes with mutual TLS, and one quiet machine with 32 cores (`BenchmarkChain` in `test`). Six runs gave
6,956, 7,440, 7,637, 7,724, 7,741 and 8,383 appends a second, with a p50 of 4.5 to 5.4 ms and a p99 of 8.9 to 10.6. A round is two flushes and one read, and takes nearly all forty.
The head of those 75,000 entries took 1 ms, and 12 to 22 ms at a node that had just started. Batching and routing were not measured apart.

Plain proposals pay one search for the separator. In three runs each, `BenchmarkDecision` took 56 to 73 µs before and 60 to 72 after, with 8 allocations,
and the workload `peak` with TLS took the same processor time to within 1%.

One call at a time, with the five nodes and the client on two cores of a busy machine (`BenchmarkChainCall` in `sdk/conformance`, one run). These are medians in ms:

| | Go | Python | asyncio | Node | Java | Node through the proxy |
|---|--:|--:|--:|--:|--:|--:|
| append | 5.9 | 5.0 | 6.1 | 5.8 | 6.6 | 3.9 |
| head | 1.2 | 2.5 | 2.1 | 1.7 | 2.5 | 2.5 |
| read one entry | 0.9 | 2.6 | 2.2 | 1.5 | 2.6 | 2.3 |

A batch has 65 KiB, so large values get no batching: forty callers made 71 appends of 64 KiB a second on those two cores.

## Checking it

`go test -tags heavy ./internal/core/chain` searches six scenarios completely, with 1,600 to 53,000 states each, and requires that twelve bugs are found when they are planted
in the source. It takes the slots to keep their promises, which the ladder shows. A quarter of the simulator's seeds use a chain, and one test does on real processes under kills and pauses.

Wrong guesses:

- **A scenario that has a gap makes the search meet it.** Three planted bugs passed at first. The gallop jumped over the one lost batch, no node was stale enough to propose for a
  trimmed slot, and the chain was too short for a trim to overtake a listing. The scenarios were changed until each was found.
- **The simulator will find any bug in the node's hints.** One that keeps a new head marked as recorded passed 1,434 seeds. It needs a failed record, a further batch and then a retry. The core's search finds the same mistake at once.
- **The Go client can call chains as it fetches listings.** That is HTTP/1.1, with a connection for each call. A thousand callers on two cores made 228 appends a second, and some timed out. With 64 beginning at once they made 1,758, and none did.
- **An import overwrites nothing, so it cannot harm a chain.** A cluster had 33 entries in six batches, and an export of another had seven batches of one entry under the same name.
  Six slots were reported as conflicts, and the seventh was added. The next search jumped from batch 3 to batch 7, so the head was 7, and the number 8 was given again.
- **A refusal ends the doubt about its attempt.** Go's HTTP client sends a request with `Idempotency-Key` again if a kept connection breaks, so one attempt can be two copies. The client now counts both.

## Options that lost

These were argued, and not built.

- **A claim on the key before the batch,** which names a window of batches. A retry then scans the window, and a starved append needs a second window. It has two flushes before each answer.
- **Answering only once the key is recorded.** A backup would then have the key of every append that was told before its time. As it is, the last batch before that time may lack its key records. It would halve the rate of forty callers, to move the backup's time by milliseconds.
- **Spreading a chain over all groups.** Any stopped group would stop every busy chain, any lost group would leave gaps in all of them, and to look beyond a gap would take a listing of every group.
- **Naming a batch by its first number,** downwards, so that one listing finds the head or any entry. A retirement takes only the low end of a range, so there would be no trim.
- **Keys for each identity.** When TLS is turned on or off, a retry would look for its key under another name, and get a second number. A refusal is safe.
