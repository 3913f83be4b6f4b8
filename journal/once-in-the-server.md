# `once` in the server

## The problem

The state machine existed four times, once in each client. An owner showed that it lived by winning further slots of its log. A run with 1,170 renewals could not be replayed under a rate limit,
since each call read them all. A renewal and a result competed for one slot, so renewals had to stop while the result was under way: on a slow link the owner was then taken over.
To keep renewals moving, each client had a congestion controller and urgent lanes, and nodes and the proxy ranked proposals by their values.

## The layout stays

| option | clients of 0.3.0 | verdict |
|---|---|---|
| a chain, in one group | must be shut out by a record in their own log, so a first run takes one more decision, in another group | argued, and not built |
| **the same slots and records** | compete for the same slots, so no order or race lets both run | kept |

Only a claim's body is new. It names its call by a hash of the identity and the caller's token, and its heartbeat likewise. It ends with a lease of 999,999,999 ms, so an old caller, who sees no heartbeat, waits.

A request may be carried out at several nodes, and after its caller has left. Each copy that finds the call's own claim reports it. None claims after the call's own release, or a late hedge would leave a claim that nobody runs.
Clients wait by `GET` for the same reason. The token is not called `Idempotency-Key`: people fill that with an order's number, and two workers would both be told to run.

A node reads a log from its start, up to 256 slots at once, and remembers where the end of a long one was. A search by halves could pass over the copy of a result that a restore has put into a gap.

**The copies in long gaps stay,** with their 900 lines. Old clients read the slots themselves, and would run an action again beyond a gap. A listing could replace the copies for the nodes, but it asks every group, for every new name.

## The heartbeat

[silence.md](silence.md) has replaced the rule for a silence, and [withdrawals.md](withdrawals.md) the record of a withdrawal.

| where beats are kept | verdict |
|---|---|
| in a chain for each client | It grows for ever, and needs rights and a retention rule of its own. |
| **in the memory of one group's nodes** | Kept. A beat is answered by a majority, and a silence counts if a majority reports it. A node counts from its start, or from when it joined the group. |

| what a beat says | verdict |
|---|---|
| that the client lives | A run whose action gave an error would be kept alive for ever. |
| the token of each open run | A thousand runs take 23 kB, on the link that their results have filled. |
| **the numbers of the open runs, as ranges** | Kept. A node keeps the last 64 different beats, so it knows when a number was dropped. A leader can hold a number as a run does. |

A run keeps its number until its end is answered. So ends need no controller, only a fixed window of 128 KiB that leaves room on the link.

## Where it meets the rest

| | |
|---|---|
| rights | Those of the slot `NAME/once/0`. The right to propose is checked at each proposal, so a reader can have a result replayed. Tokens and heartbeats belong to an identity, and records hold only their hashes. |
| rate limits | A call counts as one, an end by its size, and a long log as a listing, which the next call pays for. Ends go ahead by their route. Beats have a rate of their own. Renewals of old clients no longer go ahead. |
| seals | As before: nothing begins once any slot is sealed, and an open run is *unfinished*. A begin gets `503` while the seal has reached only later slots. |
| retirement | A retired slot ends the call with `410`. A long log is retired whole, so a node that begins near its end meets the marker too. |
| feed, export and import | They carry the slots as before. Beats are in none of them, so an imported claim is silent from the nodes' start. |
| a restore with gaps | A node looks 16 slots ahead, after the copies for that name are made. Reads that go together are not ordered, so a gap is believed only if it was read after the record beyond it. |
| a half-done upgrade | The slots are ordinary, so an upgraded node serves at once. Clients pass over a node that has no such route. Until most of a heartbeat's group is upgraded, nobody can report a silence, and nobody takes over after a time. |

## Figures

A thousand runs end together on a link that the kernel shapes, with a buffer of 60 kB and a lease of 6 s, while a rival waits to take over a hundred of them (`test/slowlink_linux_test.go`).
That was the Go client and five nodes with mutual TLS, on two busy cores. Each figure is one run.

| link, and result | before: seconds | runs repeated, of 100 | after: seconds | runs repeated |
|---|---|---|---|---|
| 5 Mbit/s, 3,900 bytes | 20.1, 15.9, 15.0, 20.8 | 1, 0, 0, 1 | 6.8 in all four | 0 |
| the same, with a lease of 2 s | 29.9 | 37 | 6.8 | 0 |
| 1 Mbit/s, 3,900 bytes | 139 | 100, and 783 results not recorded | 34.1, 34.8 | 0 |
| 20 Mbit/s, 64,000 bytes | 53.0 | 0 | 27.0 | 0 |
| 2 Mbit/s, 60 bytes | 1.1 | 0 | 1.5 | 0 |

After the change every result was recorded. So were all of 990 through asyncio, Node and Java, at 5 and at 1 Mbit/s, in one run each.

**First calls from Go became dearer,** since they left the client's stream for HTTP. `BenchmarkOnce` has three nodes and the client in one process, without TLS, on two busy cores. The builds ran in turn, three times, and times are in ms.
A profile showed no single cause. A call kind of their own on the stream was not tried.

| | first call | replay | each of 32 first calls at once | `BenchmarkDecision`, a plain proposal |
|---|---|---|---|---|
| before | 1.29, 1.41, 1.44 | 0.42, 0.41, 0.44 | 0.34, 0.38, 0.34 | 0.358, 0.316, 0.323 |
| after | 1.76, 1.84, 1.94 | 0.36, 0.34, 0.36 | 0.56, 0.58, 0.59 | 0.341, 0.327, 0.333 |

The packages gained. This is `BenchmarkOnce` in `sdk/conformance`, with five new nodes, TLS and the client on four busy cores, three times each. The rates are of 64 callers.

| | first run, ms | with a lease, ms | replay, ms | first runs a second | with a lease | replays a second |
|---|---|---|---|---|---|---|
| python, before | 6.3-6.9 | 6.5-7.3 | 2.1-2.4 | 399-432 | 330-377 | 960-1,107 |
| python, after | 5.7-6.0 | 6.0-7.5 | 1.9-2.6 | 547-558 | 418-496 | 901-1,088 |
| asyncio, before | 5.7-6.1 | 6.2-6.5 | 1.6-1.8 | 504-580 | 428-438 | 1,947-2,484 |
| asyncio, after | 5.7-6.8 | 5.8-7.3 | 1.7-2.1 | 675-732 | 568-579 | 1,974-2,386 |
| node, before | 5.0-6.0 | 5.1-6.0 | 1.6-2.1 | 716-730 | 704-812 | 2,061-2,090 |
| node, after | 4.5-4.6 | 4.0-4.7 | 1.2-1.3 | 1,209-1,279 | 1,395-1,474 | 3,089-3,532 |
| java, before | 7.8-9.2 | 5.8-7.1 | 1.3-1.5 | 339-453 | 692-784 | 2,674-3,363 |
| java, after | 5.4-8.6 | 4.8-5.2 | 1.1-1.5 | 528-713 | 1,124-1,181 | 3,555-3,810 |

The packages lost about 460 lines and the Go client 100, but the nodes, the proxy and the command gained more, so the project did not get shorter.

## Checking it

`go test -tags heavy ./internal/core/once` searches seven scenarios completely, one of them with a client of 0.3.0, and requires that fourteen planted bugs are found. A takeover may come at any moment there, so heartbeats are outside the model.
A quarter of the simulator's seeds call `once`, and two tests do on real processes under kills and pauses.

Wrong guesses:

- **A connection for each call will do, as it does for chains.** At 1 Mbit/s a thousand begins had not ended after three minutes, and the client held 7,000 descriptors. Each late call was hedged, and each hedge began a handshake.
  With TLS the calls now share a connection in HTTP/2.
- **After an outage a rival will come before the next beat.** So a node waited a quarter of the lease and asked again. The test passed without that too: beats wait in the sockets of paused nodes, and are quicker than a search of the log. It was removed.
- **The endpoints are enough for `once`, as they are for chains.** A Go client with one endpoint used to outlive it, through the map. It now follows the map after its first answer.
- **A caller that only looks cannot miss its own claim.** A begin that got no answer can win later, after a release. The caller then waited for itself. It now begins again when it sees another run.

## A second reading

| fault | mended by |
|---|---|
| Several requests waited to take over. A loser gave the winner's claim the age of the one before, found no beat for it yet, and took over at once. Three takeovers of 400 ms each came within 812 ms. | The time of arrival belongs to one slot. |
| A command that ended in an outage of 10 s lost its output, and left its name in progress. | The runner tries for 30 s. A library's caller holds the result and can keep it elsewhere, so there this is an option. |
| An unanswered claim was *unavailable*, which 0.3.0 said only if nothing was sent. | It is *outcome unknown* again. |
| Any `503` left a claim in doubt. So a call in an outage made `close` take 5 s, and its withdrawal could bind the name and use up the first fencing number. | A node that has proposed nothing answers `not-begun`. A frozen node, or the proxy, still leaves the claim in doubt. |
| To forget half of 250,000 heartbeats held up every beat for 1.1 s, on a busy machine. Each `verdict once run` has a heartbeat of its own, so that day comes. | It sorts their ages in place of their names, in 0.13 s. |
| The Go client fetched the map only once, and only for a long run. When the nodes were replaced one by one, a live owner was taken over. | While it has runs, it sends a probe on a stream every 2 s, whose reply has the map's version. |

Nine partitions that left no majority, for longer than the lease, cost none of 20 owners its claim. In a rolling upgrade with TLS, the Python packages of both releases shared 54 names, and none ran twice.

**Go's first calls are dearer because of HTTP itself.** In a profile of 32 callers, the client's and the node's handling of two requests took about 45% of the time, and the test's relay about 10%. The rules of `once`, with their reads and proposals, took 18%.
On a stream many calls share a system call and need no goroutine.

**Go's results keep to one node's rate.** Only two large ones are in flight, so they are delayed and never refused, and the client does not move on. To give each the next node would cost a hedge at every node that is down, or behind a balancer.

**A silence can be overstated for a run that its live client has left.** After 64 different beats a node no longer knows when the number was dropped, and counts from the claim. That takes a client with far shorter leases beside it.
