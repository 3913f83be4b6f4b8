# Serving plain HTTP

The main number is measured over plain HTTP, so what a request costs on its way in and out is paid by every caller.

## One port, and names that are never cleaned

gRPC and HTTP share PORT. A connection is sorted by its first four bytes, so that gRPC keeps its own transport.
Slot names are cut from the raw request line, since `ServeMux` would turn `a//b` into `a/b`. net/http refuses a name
such as `100%` in plain text before any handler runs, so `httpConn` replaces whatever it writes outside a handler with a
problem. Recognising its refusal by the bytes would have been simpler, and wrong: a value may hold the same bytes.

## The problem

At the baseline, net/http's connection goroutines were 14% of a node's processor time at peak and 19% flat out, handlers
included (`perf record`). It also starts a goroutine for each request to watch for a hang-up. A node switched threads 11
times for each request at peak, and the scheduler alone was 30% of its time.

## What was tried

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

Serving alone, client included (`go test ./internal/service/server -run - -bench . -cpu 1`): 15-18 µs and 16 allocations
a read, against 26-28 µs and 38 through net/http.

## The choice

The own path. It is no faster than fasthttp, but it need not be a whole server: `parsePlain` takes only a valid PUT or
GET of a slot with ordinary framing, refuses nothing, and passes any other connection to net/http with its bytes unread.
A fuzz test holds the two parsers to the same meaning. At first such a connection stayed with net/http, at about 10 µs a
request; now it [comes back](batching.md#earlier-two-cores-at-the-peak).

Whoever learns the result writes the answer. That too measured no better than waiting. It is kept because the
connection's goroutine is then free to notice a hang-up.

## Wrong guesses

- We expected HTTP to be a large part of the wait. Replacing net/http saves 6-8% of a node's time; the rest is packets
  between nodes, wake-ups and the store. The number of threads mattered far more
  ([runtime-settings.md](runtime-settings.md)).
- Gathering the requests of several connections into one burst was the best row above, and was shipped (4ba0230). Then
  the node's outbox came to gather the same writes, and with it the burst gave 28,700 against 28,900 decisions a second
  on one core each, and 31,600 against 31,300 on twelve. It was removed in bd45295.

Not tried: an epoll loop of our own. Serving is now about 13% of a node's time flat out, of which the kernel's reads and
writes are a good part.
