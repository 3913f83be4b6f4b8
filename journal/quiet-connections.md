# Quiet connections

**The problem.** At the target a node has 4,000 connections, and each asks about once a second. In `switch --deployed --http frames --connections 3500 --gap 2ms`
a decision cost 400 µs, of which sockets, HTTP/2, TLS, the gate and Go's scheduler took about 230. A node also closed half of 15,000 idle streams, whatever its machine's memory.

**The floor.** A decision there is 2.2 requests. Each needs one `recvfrom` (2 µs), one `sendto` (10 µs on loopback, where it also delivers the packet), a share of an `epoll_wait`, and two
records of AES-GCM (2 µs): about 35 µs a decision. A profile showed what stood around that. Each request started a reader and a writer, armed `epoll` again, set a deadline, asked the kernel for
the round trip, and woke a thread. Each connection's timer started a third goroutine every second.

## The design

- **A loop reads quiet connections in place** (`socket/loop.go`). The requests of one round enter the node as one burst.
- **The readers stay ordinary code that may wait.** One that is about to wait keeps the goroutine, and the loop goes on on a new one, much as Go hands over a thread in a system call. A loop that
  must never wait would have needed a second parser of each protocol, as a state machine. `epoll` is level-triggered, so the new goroutine simply asks again.
- **A resting descriptor is outside Go's poller.** Otherwise every packet wakes a thread, whether or not anybody waits for it. Only closing takes a descriptor out of that poller, so the connection
  goes on with a duplicate. Its first wait gives that back through `os.NewFile`, and so we wrote no poller with deadlines of our own.
- **A loop with over 1,500 inputs a second sleeps for a millisecond after each round.** A connection with over about 30 a second keeps a goroutine, or the tick would halve the rate of a caller who waits for each answer.
- **Whoever has a connection's last answer writes it.** Nothing beneath TLS ever waits for room. If a writer waited there, a client could hold the loop by sending a key update, which the reader answers under the writer's lock.
- **One ticker drives all timeouts.** A resting connection has no buffer and no parser, and keeps its client's certificates as bytes. It is offered no table of headers until it is busy.
- **The gate has one entry,** and a connection keeps its recognized caller until the access file changes or the credential expires.

## What each change gains

On a shared machine: three nodes of one core, 3,500 connections each, batches 2 ms apart, and 5,000 or 6,000 decisions a second. The figures are `perf`'s samples of one node in 5 s. Each pair is one or two runs, so under 5% is noise.

| change | without | with | |
|---|--:|--:|---|
| the loop, answers in place and one ticker, with the tick | 9,422 | 7,003 | −26% |
| of that, the tick | 7,190; 7,144 | 6,132; 6,474 | −12%, for 1 ms more at the median |
| huge pages for the resident heap | 6,132; 6,474 | 6,215; 6,054 | −3%. An earlier trial that marked the whole heap gained 7 and 17% |
| no table of headers | 6,132; 6,474 | 6,307; 6,409 | nothing; it saves memory |

The gate's one entry, and one allocation and one reservation for a call on a stream, were not timed by themselves.

On a machine of 32 cores that ran four clusters of five nodes at once, with three cores for each generator: three runs each of 20 s. `cb77bb4f` has runs of slots already. The later build also has that hour's work on runs and the store.

| | `cb77bb4f` | with the loop | and huge pages |
|---|---|---|---|
| `switch --http frames --connections 3500 --gap 2ms`: µs a decision | 440, 420, 420 | 350, 310, 310 | 300, 290, 290 |
| `switch --go-client --connections 3500`: µs a decision | 470, 460, 460 | 380, 370, 360 | 370, 360, 360 |
| `flat-random --go-client`: thousand a second | | 128, 131, 134 | 124, 129, 132 |

So only a node with a thousand connections asked for huge pages, until [they were found in its tail](waits-that-a-node-adds.md). **The goal of 200 µs is missed.** Reading and answering now take a third of a node, and the scheduler a tenth; flushes, links and replicas take the rest.
No function of ours is over 1% any more: the cost is that of code and memory that are out of the cache.

A second such machine ran two clusters at once, with eleven cores for each generator, which now collected seldom. Its host often kept the cores waiting, so the tails are upper bounds. No answer was wrong.

| | µs a decision | a proposal's p99, ms |
|---|---|---|
| `switch --go-client --connections 3500`, 0.3.0 | 480, 450, 480 | 555, 368, 1,622 |
| the same, with all of 0.4.0's changes so far | 400, 330, 390 | 44, 36, 91 |
| `switch --http frames --connections 3500 --gap 2ms`, likewise | 330, 330, 320 | 35, 39, 19 |
| the same with a tick of 2 ms | 320, 320, 310 | 30, 43, 20 |

**The p99 of 20 ms for a crowd of Go clients is missed too.** Its worst seconds had 52 to 169 ms, and we have not traced them. The longer tick saved 3% and added 0.6 ms to the median, so it was not kept.

## Memory

Live heap and stacks for each of 6,000 idle connections, with a token and X25519:

| | 0.3.0 | now |
|---|--:|--:|
| HTTP/2, after one request | 12.0 KiB in 78 objects | 7.4 KiB in 51 |
| a new stream of the Go client | 35.3 KiB in 104 | 6.3 KiB in 44 |

A hello with ML-KEM and a client's certificate add about 3 KiB. crypto/tls keeps a buffer as large as the largest record that it has read, so a connection that has sent a large value holds up to about 20 KiB more.

The runtime's limit now follows the container or machine (`process/memory.go`). We did not simply raise it on a large machine, since then one stranger could take a node past 1 GiB. It grows only with the connections
of known callers, and a node refuses a connection for which there is no memory. Below 1 GiB all budgets shrink together. Built as if it had 256 MiB, the proxy held 63 MiB with one serial caller, and 205 MiB with 1,200 uploads of 60 kB at once.

## What failed, and wrong guesses

- **The crowd's tail was mostly the generator's.** It stands for thousands of programs, and one collection of its heap made it 60 ms to 1.2 s late, with either build. It now collects seldom.
- **We expected the table of headers to cost time,** since Go's clients index every name and key. Decoding without it costs as much.
- **Huge pages gain nothing flat out,** where the store already prefetches, and each one stalls the node for about 2 ms while it is copied.
- **Our own TLS records were not built.** They would save about 6 KiB a connection, and by the profile 4% of a node. That does not pay for owning such code.
- **Flat out, the call's path gained little.** The stream, the gate and the calls are about a sixth of a node, and mostly wait for the memory of calls that began milliseconds before. The Go client is as it was: its cost is spread over its callers' goroutines and contexts.
