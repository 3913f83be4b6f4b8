# HTTP/2 without a goroutine for each request

**Package `server/h2` keeps streams, windows and timeouts itself, on x/net's Framer and hpack.** A `PUT` or `GET` of a slot, and gRPC's
`Propose` and `Read`, go by callback. Other routes run as ordinary handlers on the same connection. HTTP/1.1 stays with net/http.

## The problem

Flat out, a decision took about 300 µs of processor over five nodes in HTTP/2, and 185 through the Go client's stream. net/http gives each request a
goroutine, two timers, two maps and several hand-overs. Each request also entered the node alone, so nothing after it was batched either.

| five nodes of one core, mutual TLS, a cheap client, one run each | decisions a second | µs a decision |
|---|--:|--:|
| net/http | 16,700 | 290 |
| by callback, before the core or the store had changed | 30,500 | 157 |

`BenchmarkLosingProposalsInHTTP2` takes 5.4 µs and 8 allocations a request on one core, without TLS, with its client and the node's look-up included. A quarter of that is
hpack and the checks of headers. The allocations are the stream, the call, x/net's frame, and the strings that the node keeps. We did not pool the first two: an answer
that reached a reused stream would go to the wrong caller.

## Design

[Our last parser](serving-http.md#why-the-fast-path-went) had six holes, most of them between it and net/http. So a connection now belongs to one server for its whole life.

- **Each check is written once.** The reader fills one `http.Request` again and again, and the functions that check a request in HTTP/1.1 check this one too.
  A struct of known headers would spare some look-ups in a map, and need a second copy of those functions.
- **A batch ends beneath TLS.** `tls.Conn` returns one record for each read, and Go's client puts each frame in its own. So the reader buffers the socket, and
  ends the node's burst just before it reads the socket again.
- **A request reserves memory before anything is begun for it.** That replaced `held.go` and `input.go`, which parsed frames a second time to keep a stranger to 16 requests.
  We first meant to port that queue, and then saw that the budget already bounds what it bounded. Strangers' room went from 16 to 64 MiB, so that 2,000 health checks at once still pass.
- **The connection's window is given back on arrival,** and a body is charged to the budget. In net/http one body that nobody reads stops all the others.
- **Timeouts count the firings of one timer.** A node that was frozen for 20 s therefore does not blame its clients for bodies that lie in its own socket.
- **After an early answer the rest of a small request is discarded,** where net/http resets the stream at once.

| flood | what bounds it |
|---|---|
| resets, by either end | a request counts as open until its work has ended |
| pings, settings, empty frames, priorities, windows opened by the byte | an allowance that useful frames earn; beyond it, 250 frames a second |
| `CONTINUATION`, or an hpack bomb | 64 KiB as sent ends the connection; 16 KiB decoded refuses the request |
| a client that never reads, or opens no window | the buffer takes 128 KiB, the reader then stops, and other answers stay with their reservations |

## Evidence

- h2spec 2.2.1 in strict mode (`h2spec -S -t -k -P /v1/slots/x`) passes all 146 cases with TLS, by callback and with a handler. net/http passed 142 of 145.
  Without TLS one fails, since a wrong preface is answered as bad HTTP/1.1.
- Two fuzz targets give the same frames to this server and to net/http, and compare the requests that arrive whole. They found one difference, an empty `TE`.
- The attacks of `test/hostile_long_test.go` are unchanged. Those in HTTP/2 leave the node at 131 to 566 MiB.

One mistake passed all of these, and was found by reading. Each frame of an answer earned four frames of allowance. But a client that reads in pieces of 4 KiB sends eight
window updates for it, so a large export would have crawled. The allowance now grows with the bytes.

## Which rules of flow could go

We turned each off by itself. The machine was shared, and two runs of one build differed by up to five times, so only what differed in every pair counts.

| rule | without it | |
|---|---|---|
| holding a stranger's frames; counting frames; joining net/http's writes | nothing needs them | deleted |
| turns | a surge in HTTP/1.1 on three nodes had a p99 of 1.1, 5.6 and 5.9 s, against 0.5, 2.7 and 3.9. In HTTP/2 at twice capacity, no difference showed | kept |
| the age of input in the socket | at twice capacity the nodes decided 76% of it, against 88%; one pair. A request's deadline needs that age in any case | kept |
| the watch on the process's memory | a stranger's headers in HTTP/1.1 took a node to 1,090 MiB | kept |
| making way after an outage | a freeze of 8 s missed deadlines with and without it, with the recorder short of files | kept, for want of evidence |
| the gap between a connection's writes | no difference showed at the peak | kept, likewise |

**Go's stock client is now the limit of the scenes.** It takes over 100 µs a request. With three cores for it, the backlog of a freeze of 12 s lasted 9.2 s (12.1 before), with those
cores full and the nodes' a quarter idle. With a cheap client it lasted 1.5 s, and the whole surge had a p99 of 39 ms.

## HTTP/1.1

With h2load, a token and TLS, a proposal for a decided slot takes a node 5.4 µs in HTTP/2, and 45 in HTTP/1.1. Of those 45, system calls are 31%, and our handlers with the node's own work 25%.
The rest is net/http and TLS. No function of ours is over 2% by itself, so we changed nothing there. Only a server of our own would help, by perhaps a third, and [that is where the holes were](serving-http.md#why-the-fast-path-went).
