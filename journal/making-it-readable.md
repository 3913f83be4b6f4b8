# Making it readable

**Each package is one concern that an outsider would name, in the field's words.** We came to that the long way: first the
service was [split by role](#earlier-splitting-by-role), which went too far, and then it was gathered again. The docs were
[read by newcomers](#reading-the-docs-as-a-newcomer) twice on the way.

## Gathering the splinters

At `9d2984a` there were 52,475 lines of Go, tests apart, in 501 files and 97 packages. The median file had 94 lines, one
package had 15, and one forwarded proposal crossed about 21 packages. No file was hard to read, and the whole was.
We aimed at about 50 packages, and at no more lines than that, whatever was added meanwhile.

- **Mechanisms went first,** since no layout makes a needless rule readable: [our own HTTP parser](serving-http.md),
  [most rules of timing and overload](admission.md), [one of the checker's searches](choosing-the-search.md#which-searches-stay),
  and [a second recorder and judge](auditing.md#one-recorder-and-one-judge).
- **Packages were then merged by a script** (`371f262`), in one commit that changes no behaviour. `node`, `store`, `server` and
  `admin` became one package each, and the folder `internal/service` went. Only `store/iblt` and a fixture for tests stayed apart.
  `check/` (`e323cc7`) and the lab (`300eca2`) were gathered in commits of their own.
- **Small files were joined by hand,** into files of one idea each.

| Go without tests | `9d2984a`: lines | packages | `0b272cc`: lines | packages | change | mainly |
|---|--:|--:|--:|--:|--:|---|
| the simulator | 0 | 0 | 4,327 | 5 | +4,327 | new |
| the server and the proxy | 3,217 | 9 | 4,092 | 2 | +875 | rate limits, the audit log, listings, bounds on memory; less our own parser |
| the commands | 2,322 | 1 | 2,934 | 1 | +612 | homes, conflicts, listings, the proxy, judging records |
| the model | 2,511 | 2 | 3,106 | 1 | +595 | first starts, shared rounds, changes of home, pairs of features |
| the map, credentials and `admin` | 3,008 | 7 | 3,577 | 4 | +569 | home rules, rights, conflicts |
| examples, `api`, `bench`, the release | 3,391 | 16 | 3,943 | 18 | +552 | two more protocols for the checker |
| links and streams | 2,167 | 3 | 2,634 | 3 | +467 | the failure detector, listings, a way past proxies |
| the core | 2,003 | 3 | 2,408 | 3 | +405 | changes of home, slots decided twice |
| the Go client | 1,963 | 1 | 1,823 | 1 | -140 | fewer rules; plus `Once` and listings |
| the store | 4,295 | 5 | 4,151 | 2 | -144 |  |
| the lab and the audit | 9,603 | 21 | 9,233 | 10 | -370 | one judge; plus regions and stock clients |
| `check/` | 12,020 | 22 | 11,614 | 9 | -406 | one search fewer; plus four networks |
| the node | 5,975 | 7 | 5,102 | 1 | -873 | fewer rules; plus conflicts |
| **all** | **52,475** | **97** | **58,944** | **60** | **+6,469** | |

**Both aims were missed.** There are 60 packages, of which 9 are examples, and 6,469 more lines. The simulator is
4,327 of those. The commits that brought the largest other features added about 900 for teams that share a cluster (`5e4cc96`), 750
for slots decided twice (`b4b620c`), 500 for home rules (`108686e`) and 400 for the proxy (`5d78824`).
There are 331 files, and the median has 166 lines. Some of the fall in the store and the node is only the headers of joined files.
The count is `git ls-files '*.go' | grep -v _test.go | xargs cat | wc -l`; it leaves out the client packages in other languages.

**What it costs.** Within `node` the compiler no longer keeps the router out of the replicas' state, which was the point of the
first split. The test of imports holds only between packages.

### A second search for lines

From `08e36e2`, at 58,959 lines, we read all of `check/`, the lab but for the simulator, and `bench/`, and most of the commands, for
mechanisms to delete. **It gave 51 lines and three packages:** `bench/` became one package (`72b388c`), and two small pieces of the searches
were folded. Some 130 comments were rewritten, which is counted in that.

`deadcode` lists only the checker's public interface, one option of the client, hooks, and fixtures of tests. Of 113 pairs of
places that look alike, nearly all are imports, declarations, generated code and tests. The rest are an eight-line `sleep`, and
two examples that must each stand alone.
`bench` and `chaos` already share one driver, one rig and one file format for scenes. What is left to delete each has a price:

| mechanism | lines, about | what would go with it |
|---|--:|---|
| the proof by cases | 1,390 | [a lost disk at five replicas](choosing-the-search.md#which-searches-stay), and changes of home |
| sampling | 870 | a fifth of the planted bugs |
| judging a cluster that somebody else fails | 600 | the audit on separate machines |
| the plots of `bench/` | 270 | the figures in the docs could not be drawn again |
| the reductions *covers* and *detours* | 250 | a third to a half more boxes for the first alone, where memory is the limit |
| the lean HTTP/1.1 client, beside Go's own | 200 | a record of each attempt: Go's client resends some requests unasked |
| `bench`'s own check of answers | 150 | [runs of tens of millions of slots](auditing.md#one-recorder-and-one-judge) |
| logging missed deadlines while a run goes on | 110 | seeing at which node and when a run went wrong |

All of those together are 3,840 lines, against the 6,500 that the aim needs. We kept them. Of the 57 packages, nine are examples, three
are fixtures that the tests of several packages share, and four hold only a comment, an `embed` or a `go:generate` line.
One fold was undone: `bench footprint` and the load driver each read `/metrics`, but the first must ask for no compression, whose
buffers would count as the node's memory.

### The field's words

The code had words of its own, each defined somewhere, and a reader who knew the field still needed a glossary. Most went
with their mechanisms. The rest were renamed (`dc60d0a`, `e323cc7`); [the index](README.md#words) has both forms. Slot, ballot,
promise, vote, group, replica, home and seat stayed. Two flags were renamed too, and their old names still work.
The rollback counter's file still ends in `.mark`: under another name, an upgraded node would not find it.

An engineer new to the project then read the comments of the core, the store, the node, the links, the server, the map, the
Go client and the commands, and rewrote some 300 that could not be followed at first reading. Most named no subject, or gave a
figure of speech in place of the field's term: "edits wait for company" meant that they are buffered.

The merge had left the node's replicas reaching the node through a struct of 20 fields, 13 of them callbacks. They now hold
the node itself, and one interface remains, for tests to replace the failure detector (`06fc70f`).

The [simulator](simulating-whole-nodes.md) checked that these commits changed nothing. On three seeds the hash of the whole history was
the same before and after the store's commit (`b4cc87f`) and the server's (`eae8b1a`). After the node's it differed, because the simulator
counts function calls to choose where to preempt. With two empty calls put back and one wrapper taken out, it was the same again.

## Earlier: splitting by role

### The first problem

The service had been written quickly, in parallel. Its files were short and its functions too, yet following one
proposal from the socket to the disk and back showed what no count of lines does:

- `internal/` was 17 folders side by side, and nothing said which of them the checker covers.
- `node` had 29 files, and any of them could reach any other through one struct. The replicas' side used the router's
  admission, watchers and gossip directly; the router locked groups and called the replica itself; one `switch` decoded
  six kinds of message on behalf of three other files.
- `server` had 24 files, and sockets, TLS, three protocols, rights and an operator's routes were all methods of one
  `Server`.
- The rule that the core is pure was kept by habit. No test enforced it.

### What was done

| commit | | largest package after, in files |
|---|---|--:|
| `bddecb3` | `internal/` is `core`, `service`, `model` and `lab` | |
| `42ec8cf` | `node` routes; `node/host` runs the replicas, and sees of its node only what `host.Node` lists; `turn`, `pace`, `inquiry` and `records` stand alone | 13 |
| `33dec23` | `server` is a `port`, three fronts, and the one `gate` behind them | 8 |
| `4d53bed` | the operator's HTTP client left `cmd/verdict` for `admin`, with a method for each route | |
| `da590f6` | `store/mark`, and the file systems under Pebble in `store/files` | 18 |

Two seams were not obvious. The router and the host both add to a *turn*, so that had to be a third package beneath
both. And each message is now read in the file that sends it, so `inbox.go` only dispatches.

**Considered, and left.** The store's change log, journal and commit share the bytes of one batch and one lock, so a
package boundary there would export nearly everything. A change of members stays in `node`, because it is a client of
the router. `cmd/verdict` stays flat: a file for each subcommand is what one expects there.

### What it cost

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

### A diagram that cannot go stale

A table of allowed imports in a test would have been a second description, free to drift from the picture. So the test
reads the picture in [docs/architecture.md](../docs/architecture.md): an import without a path of arrows fails, and so
does an arrow without an import. For the core, a list of *forbidden* imports cannot be made transitive, since `fmt`
imports `os` and `time`. It has a list of nine allowed ones instead, and of `fmt` only `Sprintf`.

### A second walk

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

## Reading the docs as a newcomer

Someone who had written none of it followed the README and each page of `docs/` from a fresh clone, and ran what had
never been run. The commands mostly worked. What stumbled was the words, and some edges:
[waiting reads](waiting-reads.md), [a stray CRLF](serving-http.md#a-crlf-after-a-body), [HTTP/2](serving-http.md#http2-without-grpc)
and [groups of three](changing-members.md#groups-of-three-do-not-grow).

### The words

The pages used seat, home, life, mark and fence long before the one page that explained them, and that page was for
maintainers. [concepts.md](../docs/concepts.md) now explains them in etcd's terms, and the pages link to it where a word
first comes. `go test ./docs` fails if a page names a link, file, test, command or flag that does not exist. It leaves
the journal's names alone, since those are of their day.

### Found by running it

- `certs --renew` with the founding cluster file silently left out a node that had been added since. Its certificate
  would have expired. It now warns.
- `node add` logged ten lines a second while it waited, none of which said what the change was.
- The status page met a new visitor with a red "this node gives no overview", and went on asking, and being counted as
  denied, every second.
- [deploy.md](../docs/deploy.md) built one binary for Linux and then ran it on the reader's own machine. Mended, it was
  run word for word against five emulated Debian 12 machines. So were the rolling upgrade, a reboot, and a reset of all
  five without a sync, after which they returned unaided. It was run again on `cc1e9b4`, on five virtual machines with
  Debian 12. The files were copied there by other means than `ssh`, and systemd ran in a namespace. It brought all five
  back after a `kill -9`.

### A second reading

After many changes, someone else did the same from a fresh clone of `a45b9dc`, with the five machines of
[deploy.md](../docs/deploy.md) as five loopback addresses, TLS on, and no systemd. These stumbled:

- **A new cluster advised giving up data.** Asked just after the first start, `/readyz` said that three replicas had
  lost their disks, and named `accept-loss`. The first replica to form a group still knows the others as empty, and took
  that for lost. It now says that they are joining (`2c78fa6`). Every test had waited until the cluster was ready before
  it read a refusal.
- **`verdict chaos --endpoints` blamed the cluster for its own credential.** An administrator may not propose, so every
  answer was a `403`, and the report called a promise broken. It now proposes once first (`136c33f`).
- CONTRIBUTING.md said to write a planted bug as a diff, and the output of `git diff` was answered with "the source has
  moved". The page now shows the form, and the error names it.
- The command for a profile did not work against a node with TLS.
- An example in [concepts.md](../docs/concepts.md#if-you-know-etcd-redis-or-dynamodb) decided the very slot that the retry-or-void example uses, which
  then printed something else than its page showed.
- The search of etcd's Raft that finds nothing ran for six minutes, with no warning of that.
- One row of the checker's table had gone stale: 390 outlines, where the page said 2,502.

The prose had again run ahead of its reader. Each fix had added a clause to a reference page, so one paragraph of
[failures.md](../docs/failures.md) was a list of trials, and one cell of [security.md](../docs/security.md) held all the
rules for handshakes. Those pages now say what a user can count on, and the trials are here.

## Wrong guesses

- *Small files and packages are easy to read.* Each was, but following one request meant holding twenty in mind.
- *The pairs that look like duplicates will show repeated logic.* Of 57, nearly all were imports, generated code and
  command boilerplate. The dead code was elsewhere, and `deadcode` did not report it: every frame between nodes carried
  eight bytes to measure a round trip that only tests ever read (`c58a457`). Listing the names that no product code uses
  found it.
- *Moving code cannot break a test that still compiles.* Twice it did, and both reached the main branch before they were
  mended: a test that named a folder by a relative path, and a planted bug whose line had moved.
