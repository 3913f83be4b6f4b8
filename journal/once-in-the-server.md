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
That was the Go client and five nodes with mutual TLS, on two busy cores. Each cell is one run: seconds, results not recorded, and runs repeated.

SLOW

BENCH

## Checking it

`go test -tags heavy ./internal/core/once` searches seven scenarios completely, one of them with a client of 0.3.0, and requires that fourteen planted bugs are found. A takeover may come at any moment there, so heartbeats are outside the model.
A quarter of the simulator's seeds call `once`, and two tests do on real processes under kills and pauses.

Wrong guesses:

- **A connection for each call will do, as it does for chains.** At 1 Mbit/s a thousand begins had not ended after three minutes, and the client held 7,000 descriptors. Each late call was hedged, and each hedge began a handshake.
  With TLS the calls now share a connection in HTTP/2.
- **After an outage a rival will come before the next beat.** So a node waited a quarter of the lease and asked again. The test passed without that too: beats wait in the sockets of paused nodes, and are quicker than a search of the log. It was removed.
- **A caller that only looks cannot miss its own claim.** A begin that got no answer can win later, after a release. The caller then waited for itself. It now begins again when it sees another run.
