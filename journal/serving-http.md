# Serving HTTP

HTTP/2 has since moved to [a server of our own](http2-by-callback.md). This entry tells of the step before.

**Every route was served by net/http:** HTTP/2, HTTP/1.1 and, through connect, gRPC, on one port (`b6b06d7`). It replaced a
parser of our own, which had saved 6 to 8% of a node's time.

## Why the fast path went

It spoke only HTTP/1.1, which is the cause of [storms of handshakes](handshake-storms.md). And at `9d2984a` it had left these
doors open, each shown on real processes:

| who | could | because |
|---|---|---|
| a stranger, or a tenant with 2.3 KB | crash all five nodes, in under 4 s | crypto/tls may return data together with an error, and nothing recovered the parser's panic |
| a stranger, on one connection | make a node hold 2.2 GiB | the open health check took 16,384 streams of 4 MiB |
| a tenant, with 144 KB of batches | the same | answers were bounded nowhere |
| anyone behind a proxy | have a body run as a request | net/http read ahead while a connection was lent between the parsers |
| a caller, by mistake | decide the empty value, or a fragment | HTTP/1.0 with chunks, and `Content-Range`, were not refused |
| a web page, without TLS | decide any slot | `Host` was not checked |

**Why five audits missed them.** An audit checked what the documents promised. They listed limits as counts and sizes, each
of which held; nobody multiplied them, or measured memory under attack. The fuzz target asked only that two parsers agree on
one request in plain text, and the faults lay between requests, and between TLS and the parser. When an audit did smuggle a
request, we mended that one way with more code beneath net/http, which assumed that it never reads ahead.

A throwaway trial decided it, with a core for each node, mutual TLS and Go's stock client:

| | `9d2984a` | stock, HTTP/2 | stock, HTTP/1.1 with no defence |
|---|---|---|---|
| `surge`: p99, ms | 2,029 and 2,303 | 56, 74 and 138 | 8,614 |
| `surge`: proposals late | 161 and 175 | 0, 0 and 0 | 32,684 |
| `frozen-majority`, callers that wait 10 s: given up | 107 and 1,203 | 0 and 0 | 24,427 |
| `peak`: processor seconds for 1,000 decisions | 0.56 | 0.78 | 0.70 |
| `flat-out`: decisions a second | 33,200 | 28,900 | |

## Bounding memory

Handlers reserve what they hold from a budget. That cannot see what the libraries hold before and after a handler, so the
process also watches its real memory, and closes the heaviest connections (`server/memory.go`). Seventeen attacks try it
(`go test -tags long ./test -run NoClientTakes -v`), and leave the node at 276 to 861 MiB.

One failed at first, with 1,054 MiB. A certificate takes forty times its size once parsed, and all readers that had waited for
room went on together. Each now checks again: 223, 821 and 842 MiB.

Large batches from 300 rivals at all five nodes took one to 966 and 963 MiB, when other work kept the collector from its cores. The live heap, where we caught it, was under 350 MiB,
and charging twice as much for each byte of a request changed nothing (937 and 995). So the runtime's limit went from 832 to 768 MiB, and the
same test left 843, 900 and 853 (`go test -tags long ./test -run RivalsWithLarge -v`).

## What a request costs

At 12,000 decisions a second on one core each, HTTP/2 was about a third of a node's time. Two things in that were waste.
net/http flushes an answer's headers and body apart (11%), and each request's new goroutine outgrows its stack (5%). So writes
are now joined (`server/conn.go`), and the stack is grown once. Six runs in turn, on a machine with one other cluster:

| | neither | writes joined | and the stack grown |
|---|---|---|---|
| a shortened `surge`: p99, ms | 178 to 546 | | **46 to 136** |
| `peak`: median p50, ms | 2.41 | 2.28 | 2.13 |
| `peak`: median processor seconds for 1,000 | 1.41 | 1.38 | 1.35 |
| `flat-out`: decisions a second (`9d2984a`: 19,200 to 27,400) | 23,400 to 30,100 | | 24,900 to 31,200 |

Flat out it gains nothing, and was lower in five pairs of six, by 5 to 13%; it always ran second. Two threads
in place of four made no difference that showed. Headers, contexts and deadlines are under 2% each, and were left.

A second look, with `perf` in the surge, found little more that is ours. HTTP/2 was about 42% of a node. Our handlers and wrappers, with the
library calls that they make directly, were 7.6%, and no line over 0.6%; growing stacks was 3%. The rest is net/http's hand-overs between goroutines, its
two timers for each stream, and its headers. A request's state is now one allocation, and in HTTP/1.1 a connection's requests share one context, which
had been 1.7% (`f4ae3d2`). Gains so small cannot be told from noise in a whole run, and none is claimed.

## Conformance

h2spec 2.2.1 (`h2spec -t -k -P /status`) passes 142 of 145 cases with TLS. The three are net/http's choices: it answers `400`
to two kinds of forbidden header in place of resetting the stream, and hangs up on a setting that is given twice. Without TLS
a fourth fails, since a wrong preface is answered as bad HTTP/1.1.

## Before: a fast path of our own

All of this went in `b6b06d7`, and is told as it was at `9d2984a`. The main number was then measured over plain HTTP/1.1.

### One port, and names that are never cleaned

gRPC and HTTP share PORT. A connection is sorted by its first four bytes, so that gRPC keeps its own transport.
Slot names are cut from the raw request line, since `ServeMux` would turn `a//b` into `a/b`. net/http refuses a name
such as `100%` in plain text before any handler runs, so `httpConn` replaces whatever it writes outside a handler with a
problem. Recognising its refusal by the bytes would have been simpler, and wrong: a value may hold the same bytes.

### What it was for

At the baseline, net/http's connection goroutines were 14% of a node's processor time at peak and 19% flat out, handlers
included (`perf record`). It also starts a goroutine for each request to watch for a hang-up. A node switched threads 11
times for each request at peak, and the scheduler alone was 30% of its time.

### What was tried

| | commit | contract tests |
|---|---|---|
| net/http | the baseline | pass |
| fasthttp 1.80 | b1c517d | four fail |
| own path; the connection's goroutine waits, then writes | 7bb25cb, `SYNC=1` | not run on their own |
| own path; whoever learns the result writes | 7bb25cb | pass |

fasthttp sent `100 Continue` for a value that it would refuse, reset the connection before a client had sent a very
large value and could read the 413, and closed without a word on a body that ended early. The fourth failure was only
the type of a problem. Each could be mended, but it does not tell a handler that its client has gone, which a read that
waits an hour needs.

Five nodes and the generator on 12 cores, `verdict bench peak --duration 6s`, medians of three alternating runs,
two-phase Paxos. **The machine was running other work (load average 150).** Two identical binaries there differed by 10%
in median p50 and by a factor of four in one run's p99, so believe the processor time and little else.

| | µs of node time a request | proposal p50, ms | p99, ms | read p50, ms |
|---|---|---|---|---|
| net/http | 510 | 4.61 | 28.2 | 0.68 |
| fasthttp | 479 | 3.88 | 18.5 | 0.57 |
| own, waiting | 473 | 4.00 | 15.3 | 0.57 |
| own, written by whoever learns | 477 | 4.20 | 12.4 | 0.56 |

Again with the home ballot, and with `flat-out --duration 5s` on 12 cores and on a core for each node:

| | peak: µs, p50 | flat out, 12 cores: µs, a second | one core each: µs, a second, writes a decision |
|---|---|---|---|
| net/http | 550, 1.64 | 357, 16,600 | 241, 15,200, 7.1 |
| own, waiting | 521, 1.46 | 334, 17,300 | 216, 16,300, 7.2 |
| own, written by whoever learns | 516, 1.41 | 328, 18,400 | 227, 15,500, 7.2 |
| the same, one burst for all connections | 522, 1.47 | 295, 23,000 | 207, 17,300, 3.2 |

Serving alone, client included (`go test ./internal/server -run - -bench . -cpu 1`): 15-18 µs and 16 allocations
a read, against 26-28 µs and 38 through net/http.

### Why it was chosen

The own path. It is no faster than fasthttp, but it need not be a whole server: `parsePlain` takes only a valid PUT or
GET of a slot with ordinary framing, refuses nothing, and passes any other connection to net/http with its bytes unread.
A fuzz test holds the two parsers to the same meaning. At first such a connection stayed with net/http, at about 10 µs a
request; later it [came back](batching.md#earlier-two-cores-at-the-peak).

Whoever learns the result writes the answer. That too measured no better than waiting. It is kept because the
connection's goroutine is then free to notice a hang-up.

### A CRLF after a body

Some clients send a stray CRLF after a body, and RFC 9112 advises a server to skip it. The fast path did; net/http does
only after a `POST`. We first left it so, believing that net/http's read-ahead hides where a body ends. It need not:
`httpapi/lines.go` hands net/http a request's head one line at a time, so none of the body has been read when the
handler learns its length. A second parser of headers was rejected, since one that disagreed with net/http could drop
bytes from a value. A stray line straight after a chunked body may still be refused.

The audit then smuggled a request inside one that had both `Content-Length` and `Transfer-Encoding`. net/http goes by
the chunks and deletes the other header, so no handler can tell. Closing every connection after a chunked request would
have cost honest clients a handshake each time. The same reader now notes the two names as they pass, and such a request
gets `400` and ends its connection.

That reader's assumption [let a body be run as a request](#why-the-fast-path-went), and a stray line is refused again.
To skip it, a reader beneath net/http must know where each body ends before net/http reads ahead, and an error there would drop bytes from a value. So it stays refused.

### HTTP/2 without gRPC

curl and browsers offer both protocols over TLS, and get HTTP/1.1. A client that offered only HTTP/2 reached gRPC's
transport, which answered a bare `415`. Serving it would mean holding back gRPC's settings until the first request, or
running gRPC through net/http's slower adapter. So `grpcapi/screen.go` only reads along up to the first request, and
refuses it with a problem document if it is not gRPC.

### Wrong guesses then

- We expected HTTP to be a large part of the wait. Replacing net/http saves 6-8% of a node's time; the rest is packets
  between nodes, wake-ups and the store. The number of threads mattered far more
  ([runtime-settings.md](runtime-settings.md)).
- Gathering the requests of several connections into one burst was the best row above, and was shipped (4ba0230). Then
  the node's outbox came to gather the same writes, and with it the burst gave 28,700 against 28,900 decisions a second
  on one core each, and 31,600 against 31,300 on twelve. It was removed in bd45295.

Not tried: an epoll loop of our own. Serving is now about 13% of a node's time flat out, of which the kernel's reads and
writes are a good part.
