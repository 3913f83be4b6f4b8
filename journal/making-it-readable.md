# Making the folders show the architecture

## The problem

The service had been written quickly, in parallel. Its files were short and its functions too, yet following one
proposal from the socket to the disk and back showed what no count of lines does:

- `internal/` was 17 folders side by side, and nothing said which of them the checker covers.
- `node` had 29 files, and any of them could reach any other through one struct. The replicas' side used the router's
  admission, watchers and gossip directly; the router locked groups and called the replica itself; one `switch` decoded
  six kinds of message on behalf of three other files.
- `server` had 24 files, and sockets, TLS, three protocols, rights and an operator's routes were all methods of one
  `Server`.
- The rule that the core is pure was kept by habit. No test enforced it.

## What was done

| commit | | largest package after, in files |
|---|---|--:|
| `bddecb3` | `internal/` is `core`, `service`, `model` and `lab` | |
| `42ec8cf` | `node` routes; `node` runs the replicas, and sees of its node only what `host.Node` lists; `turn`, `pace`, `inquiry` and `records` stand alone | 13 |
| `33dec23` | `server` is a `port`, three fronts, and the one `gate` behind them | 8 |
| `4d53bed` | the operator's HTTP client left `cmd/verdict` for `admin`, with a method for each route | |
| `da590f6` | `store`, and the file systems under Pebble in `store` | 18 |

Two seams were not obvious. The router and the host both add to a *turn*, so that had to be a third package beneath
both. And each message is now read in the file that sends it, so `inbox.go` only dispatches.

**Considered, and left.** The store's change log, journal and commit share the bytes of one batch and one lock, so a
package boundary there would export nearly everything. A change of members stays in `node`, because it is a client of
the router. `cmd/verdict` stays flat: a file for each subcommand is what one expects there.

## What it cost

Calls between the router and the host now go through function values, and a flusher through an interface. The risk was
that arguments would start to escape to the heap. Builds of `b3207e3` and of the restructured code ran in turn, on a
machine at a load of 55 to 125, so believe the allocations and not the times.

| benchmark | allocations before | after | µs before | µs after |
|---|--:|--:|---|---|
| `Decision`: five nodes, one new slot | 61-62 | 61-62 | 108, 104, 100, 95, 86 | 105, 100, 92, 84, 95 |
| `ReadOfADecidedSlot`, fast path | 17 | 17 | 14.9, 14.2, 12.8 | 16.0, 12.0, 14.1 |
| the same through `net/http` | 38 | 38 | 27.6, 24.9, 25.9 | 18.3, 19.2, 19.6 |
| the store's `FlatOut`, processor time | 6 | 6 | 8.5, 8.1, 8.3 | 8.3, 8.4, 8.0 |

We have no explanation for the third row's times, and claim nothing from them.

## A diagram that cannot go stale

A table of allowed imports in a test would have been a second description, free to drift from the picture. So the test
reads the picture in [docs/architecture.md](../docs/architecture.md): an import without a path of arrows fails, and so
does an arrow without an import. For the core, a list of *forbidden* imports cannot be made transitive, since `fmt`
imports `os` and `time`. It has a list of nine allowed ones instead, and of `fmt` only `Sprintf`.

## Which tests could not fail

Reading the service's tests found none without an assertion. So we broke the service in 24 ways, one at a time, and ran
the tests of the packages nearest to each. **Fourteen passed.** The worst was a node that numbers its forwarded requests
from zero at each start: a late reply to the earlier process would then answer a request for *another slot*. The code
was right, and nothing kept it so.

Nine of the fourteen now fail a test (`66d9fe3`), most of them through a stand-in that speaks the peer protocol. These
five still pass:

| break | what it would cost |
|---|---|
| a wake-up from another node is ignored | a waiting read ends up to a second late |
| a silent node is waited for as long as a slow one | time; `verdict bench peak-pause` is where it should show |
| the cache of recent writes is never filled | time |
| the host ignores a replica's read error | nothing, as the store reports the same failure itself |
| a replica is stopped during a flush, not between two | **perhaps an answer**, if its seat comes straight back; it has [since got a test](a-disk-that-hangs.md#two-things-found-on-the-way) |

## A test that failed once

`TestAMinorityRefusesAndAMajorityDecides` failed once on an overloaded machine, and its output was not kept. It stops
two nodes as soon as all are ready, and later needs one of them back. A replica counts as ready before its joining has
been flushed, so we suspected that it came back as if it had never joined. We delayed just that flush by 700 ms. The
node was then indeed stopped first in some runs, but it rejoined by itself, since the others had recorded it as a
founder: 500 runs passed. The cause is still unknown.

## What made the checks slow

`.ci/run` took 24 to 27 minutes on 32 cores, and left most of them idle for much of that.

| where | cause | now |
|---|---|---|
| the cross-check of the searches | Each tiny search allocates tables fit for a large one, 49 GB for 100 programs, and almost none stays live. So the collector ran all the time. | It collects less often: 24 s of processor for those programs, down from 63. |
| the same | Those allocations also queue for one lock, so one process kept under four of eight cores busy. | Ten processes share the programs: 245 s on eight shared cores, down from 370 and 447. |
| fuzzing | Constant collection again, and eleven targets took turns. | They run side by side. |
| the large searches | One alone leaves cores idle. | Three run at once. |
| the long fault tests | Packages took turns, though each keeps only one to three cores busy. | Four run at once, after the searches have ended. |
| the race detector | Under it Pebble records a stack for each look-up, and Go does that for one goroutine at a time. | The test with the most look-ups has a process of its own. |

No count, seed or limit changed. Smaller tables would save the cross-check another 30%; we left them, since the large
proofs' use of memory was measured with these.

## A second walk

Later, at `241a7a3`, someone else followed a proposal again. `deadcode` found nothing that tests or users do not call,
and nor did a list of the names that no product code uses. The imports showed more (`a45b9dc`):

| what | now |
|---|---|
| The operator's client imported the whole server, for two small types. | They lie with `topology` and `host`, and the diagram's arrow from `admin` to `server` is gone. |
| The port imported the node by way of `reply`, for one function. | That is in `httpslots`, its only user. |
| The Go client's path, the busiest, was one file among the operator's routes. | It is a package beside the other protocols, `streamapi`. |
| A node's log and its runtime settings lay in `cmd/verdict`. | Package `process`. |
| In `host`, a request went from `ask.go` to `group.go` and back. | All of it is in `ask.go`. |

The walk in [docs/architecture.md](../docs/architecture.md) now names its functions, and a test finds each in its file.

**Left as it is.** A connection passes from the fast path to `net/http` and is lent back, which is the one true doubling
back; [it saves work](batching.md#earlier-two-cores-at-the-peak). A batch over HTTP goes through the gRPC service, so that there is one
implementation.

## Wrong guesses

- *The pairs that look like duplicates will show repeated logic.* Of 57, nearly all were imports, generated code and
  command boilerplate. The dead code was elsewhere, and `deadcode` did not report it: every frame between nodes carried
  eight bytes to measure a round trip that only tests ever read (`c58a457`). Listing the names that no product code uses
  found it.
- *Moving code cannot break a test that still compiles.* Twice it did, and both reached the main branch before they were
  mended: a test that named a folder by a relative path, and a planted bug whose line had moved.
- *Coverage will show what is untested.* Of the functions behind the fourteen, it flagged none as under half covered.
  They ran, but no test depended on the line that we broke.
