# Storms of handshakes

In HTTP/1.1 a call that waits holds a connection, so the next call dials. A node that falls behind for any reason thus gets
thousands of TLS handshakes, each worth several requests, and falls further behind. Three designs tried to manage that
crowd, with ever more rules; they are the second half of this page, and their code went in `b6b06d7`. The fourth avoids it.

## The decision

**Serve [HTTP/2](serving-http.md),** where waiting calls share a connection. For callers that speak only HTTP/1.1, keep one
queue (`server/handshake.go`):

- Handshakes compute a few at a time, in order, behind the input of open connections. Nothing is computed for a client that
  has gone, or has waited 3 s.
- In a storm, fifty connections a second are accepted, and the kernel drops the other dials. A storm is told by
  [the requests that overtake a handshake](#telling-a-storm-by-its-queues), and not by the processor's use.
- A client that offers HTTP/2 needs one handshake, and has a queue of its own. So has the Go client.

The key exchange is the same under any load.

### How fast should handshakes go?

The first rule spaced them by 20 ms while the cores were over 90% busy, after a first 300. It came of these trials.

`surge --deployed --http 1.1`, with the calm before and after cut to 1.5 and 2.5 s: 98,004 proposals. Go's pool dials 3,500
times at each node within the first second. Each figure is one run, on twelve cores of a machine whose other twenty were busy.

| | decided a second, of 12,000 | proposals late |
|---|---|---|
| Two at a time, as fast as they go (`b6b06d7`; the whole scene) | 4,883 and 5,383 | 86,059 and 82,770 |
| Always 10 ms apart | 9,443 to 11,878 | 0 to 6, in four runs |
| Always 2 ms apart | 9,433 | 11 |
| Wait while Go has runnable goroutines | 6,896 | 48,156 |
| 10 ms apart while it has more running than cores | 8,898 and 9,641 | 14 and 6 |
| Wait ten times as long as a byte takes through Go's poller | 6,297 and 7,695 | 65,472 and 2,726 |
| 10 ms apart if 64 calls are at work and half of the processor is used (`bc3eb3e`) | 5,475 to 8,724 | 63, 576, 77,967 |
| Or if 80% of it was used in the last 10 ms (`082eeae`) | 8,610 to 10,641 | 1 to 93; 33,817 to 88,075 beside a second cluster |
| Always apart, by 2 ms times busy over idle time (`499e309`) | 10,511 to 11,847 | 0, 0, 0 |

The last row won the surge, and **broke two scenes that had passed.** The callers of `verdict chaos` wait for the very
connection that they dialled, as most libraries do. In `slow-disks` they need 1,500 a node within a second, and 60,000
answers were late. In `some-groups-down` a hiccup of 200 ms made 280 dials, which took 2 to 3 s. So handshakes must be
free until the node is really saturated:

| | decided a second | proposals late | `chaos slow-disks --tls --pin`: answers after 2 s |
|---|---|---|---|
| 20 ms apart if 1,000 wait and the cores are 90% busy (`0b2fa1b`) | 6,976 to 8,426 | 1,931 to 37,285 | 0; 392 in another run |
| After 300 while they are 90% busy; closed after 10 s | 8,082 and 8,336 | 933 and 1,401 | |
| **The same, closed after 3 s** | 10,332 and 10,865 | 2 and 0 | 12 |
| And each handshake on an unsaturated core earns one back; the whole scene, on a slower machine | 3,059 to 7,321 | 32,151 to 108,656 | 1, 14, 32 |

On that slower machine `9d2984a` had 64,459 to 94,846 late, where it has about 170 on the faster.

The processor's use is that of the cores, not of the process (`c6c3c2c`). With five nodes on two cores none uses half of
them, and at twice their capacity they decided 669 a second and did not recover. By the cores' use it was 2,671, and normal
1.2 s after the end.

### Wrong guesses about the pace

- *Handshakes harm by the time that they take.* They were 19% of the core while the node served under half. The same requests
  cost far more over 3,500 connections than over 300; we suspect the caches and the collector.
- *A saturated node has a long run queue, or many calls at work.* It had neither for long. The queue is in the sockets and at
  the client.
- *A storm shows as a long queue.* A core does 1,800 handshakes a second if it neglects its requests, so the queue stayed
  under 900 while 3,500 came in.
- *A node that uses 80% of its core is nearly full.* It uses that at the plain peak, and serves four times as much with
  the rest, since its batches grow.

### Sparing the client its dials

A log of one node's connections, four times a second, showed something else. For the first 1.25 s of the surge the node was
partly idle, with a handful of requests at work: **the client was stalled by its own 17,500 dials.** It computes a key share as soon as
TCP connects, whether or not the node ever reads it. And 1,700 handshakes went at full speed, since the core stayed under 90%.

So `c16926e` held back a host that leaves most of its connections idle, and meanwhile cut the listen backlog to 128, so that the
kernel dropped its dials.

| | before | after |
|---|---|---|
| The short surge, a trial build: p99, ms | 2,144 and 2,101 | 1,476 and 1,281 |
| late | 6,204 and 4,332 | 0 and 0; as committed, 0 and 39,479 |
| The whole surge, in turn on a slower machine: p99, ms | 5,837, 2,533, 2,494 | 2,318, 1,992, 2,185 |
| late | 101,683, 45,538, 70,302 | 29,312, 1,422, 25,449 |

Holding back alone left 16 to 34,981 late, and the short backlog alone, once 128 waited, 112 and 10,995. One or two threads in
place of four changed nothing. `c581ebf` removed it all. It met the target only on a quick machine, it was one more rule, and in its one run
of `chaos slow-disks --tls --pin` 51 answers took just over 2 s, as a dropped dial would cause. A variant that dropped dials less
readily had 0 and 1,516 there.

### Telling a storm by its queues

The rule on the processor's use was wrong both ways. In the surge the node was 80 to 85% busy for two seconds, and gave 31 to 44% of
its core to handshakes, while `perf` showed the *client* saturated. And a machine of two cores is over 90% busy at the plain peak, as
is a node that takes over a lost region's callers, so there dials that were really needed waited for seconds.

What matters is whether one more connection would get one more request served. A handshake waits for no disk and no replica, only for
the processors at its two ends. So we logged how many HTTP/1.1 requests began while one was under way:

| | overtake a handshake | calls at work | more connections |
|---|---|---|---|
| the peak | 0 to 30 | under 10 | are not asked for |
| `slow-disks` | mostly under 20 | about 1,500 | are needed |
| `regions-power-loss`, the node that takes over | about 50 | 500 to 1,000 | are needed |
| the surge, while the client is stalled | 100 to 1,000 | under 30 | harm |
| the surge, once the node is saturated | about 150, from 0 to 800 | about 450 | harm |

The trials used the surge with 2 s before it and 3 s after, on eleven cores of a machine whose others were full. There the same
build's p99 varied by a factor of three, so only large differences count. Proposals late, a figure for each run:

| | late |
|---|---|
| `08e36e2` | 85,038; on a machine to itself 87,529, 81,997, 81,029 |
| Space handshakes by an eighth, or half, of the time that the last took | 54,227; 51,407 |
| Space them if 32 overtake, with the whole backlog; with a backlog of 16 | 44,834; 37,357 |
| Space them by 100 µs for each that overtakes, and keep a second's worth of backlog | 0, 0, 42,208 |
| By a power of that number (`f4ae3d2`): 18 runs of six settings, on a machine to itself | 0 in three, up to 62,477; and `regions-power-loss` failed |
| On or off, allowing for the calls at work; the handshakes wait | 0, 1,688, 0 |
| **The same, but the acceptor waits** (`7b6d330`) | 1, 0, 0 in turn with the row above; then 0, 0, 0; as it was landed 0, 37,046, 0 |

- **The dials must be dropped, and not only left waiting.** With just a hundred handshakes done, the client still stalled for 1.5 s
  on its key shares. This is `c16926e`'s short backlog again. What is new is that slow disks do not set it off.
- **Waiting in the acceptor beats waiting after the hello.** A stalled client's connections are silent, so they fill no queue, and
  the acceptor went on emptying the backlog.
- **A storm must not end at a lull.** In three quarters of a second without it a node took in 2,000 dials, and did not recover. So it
  ends at a lower threshold than it begins.
- **Too few connections lose too.** The strictest setting was the worst in two rounds of three. We take it that a
  client that lags needs some hundreds.
- *Wrong guess: the overtaking requests alone tell a storm.* A far majority has a third as many, and a spike crossed that gap.
- *Wrong guess: the kernel knows a connection's round trip once it is accepted.* The count read 0 for seconds in a storm, when
  dials are repeated, and was right once the round trip was read at the end of the handshake.

The old `9d2984a` was no better here: 21,107 late in one run of the short surge. Making handshakes cheaper was not tried again. A client's
certificate is already verified once for all its connections, and the stock client keeps no session.

### A stranger could make a storm

A reader noticed that the client decides how long its own handshake takes. So we tried, with no credential, on an idle node of two cores:
500 requests a second for `/livez`, and 200 dials a second that hold their last message back for a second. Of 20 new HTTP/2 clients,
15 had no connection after 4 s. Under the rule by processor use they had needed 12 ms at most.

Now a handshake is evidence only if an open connection from its address has shown a credential, and the 20 need 9 ms at most. A pool
that dials for lack of idle connections always has such a one. Waiting for each connection's own first request would also cover a
stranger behind the same load balancer. It was not tried, since it would leave out the dials that a pool no longer needs, and so end storms early.

### What remains

On two cores, those that [dialled a frozen node](admission.md#what-remains) cost more than it can clear in time.

**The surge over HTTP/1.1 is at the limit of one core,** and of its client. The dials alone put the callers about a second behind.
`verdict bench surge --deployed`, `9d2984a` and `8e3790a` in turn, on a machine of their own; the two protocols ran side by side, on twelve cores each:

| | `9d2984a` | `8e3790a` |
|---|---|---|
| `--http 1.1`: proposals late | 119,015, 80,295, 69,196, 49,186, 60,657 | **none in five runs** |
| the longest wait, ms | 2,970 to 9,781 | 1,841, 1,596, 1,343, 1,233, 1,493 |
| HTTP/2 is offered: p99, ms | 7,385, 2,669, 2,742, 2,499, 2,781 | 184, 161, 241, 131, 157 |
| `flat-out --duration 3s`: decisions a second | 22,322 to 23,442 | 30,200 to 36,441 |

The node's other work had grown cheaper too. With 160 ms to spare in the worst run, and late runs whenever the machine's other cores were full,
`.ci/run surge-http1` stays out of a plain `.ci/run`. After the surge the dropped dials come back in waves, and in one run waits were over 100 ms on and off for ten seconds.

**Twice capacity** is [not met](admission.md#twice-capacity-with-tls) over either protocol.

A flood of hellos that are never answered sets off no storm. It is held back only by taking its turn. And a client far behind a TCP proxy
seems stalled, since the kernel knows only the round trip to the proxy.

## First design: a queue, newest first

### The crowd after an outage

The [audit](auditing.md) offered the peak to five two-core machines, with TLS, from clients that open a connection
whenever none is free and try three nodes. That is what a pool of HTTP workers does. No answer was wrong, but
**1,573,827 of 21.7 million requests that were owed an answer got none in time.** After a pause, an outage or a loss of
power the nodes refused most requests for 10 to 60 s. Three nodes that were all running logged that they could not reach
each other.

The loop: a call that waits holds its connection, so the next call opens another. A minority held each call for a
second, so clients opened thousands a second. Every handshake ran at once on a goroutine of its own, and heartbeats and
votes queued among them. Calls then waited longer still. `verdict chaos` had never seen it: it runs without TLS, and its
load shunned a failing node and silently stopped at 1,500 connections.

### Its trials

The trials took about 150 s: one node frozen, then two; three killed; all killed; all rebooted. The later ones also kill
and restart two. Each was run once.

| | owed, and not answered in time | neither answered nor refused in 2 s |
|---|---|---|
| The whole audit, before | 1,573,827 of 21.7M | 90,340 |
| Trial: refuse a crowd at once, after the first call has timed out; one handshake at a time, newest first, sent away after 1.5 s | 1,192 of 3.5M | 2,467 |
| The whole audit: do not wait for that time-out if 256 calls are in flight; send away after 2 to 4 s | 1,056 of 22.3M | 2,724 |
| Trial: two handshakes at a time, and one turn for each flight of a handshake in place of each read | 4 of 3.9M | 134 |
| Trial: verify a certificate once for all its connections; send away after 2 to 3 s | 0 of 4.0M | 0 |
| The audit's cuts and losses of power, 300 s | 3,092 of 7.3M | 24 |
| Trial of four reboots of all, on slow disks: admission opens sooner after a stall | 0 of 3.2M | 0 |
| The whole audit, twice, with all of that | 53,228 of 22.3M, and 0 of 23.3M | 1,231 and 888 |

So the collapse is gone, but the trials flattered: [some of it remained](auditing.md#what-it-missed).

The first step is not these changes' alone. Between the first two rows, catching up came to cost
[what was missed](copying-what-was-missed.md#the-first-design-a-log-of-changes), which ended the minute of copying after a loss of power. And the recorder
stopped closing its idle connections when a request timed out, which had added handshakes of its own.

### What it kept

- **A crowd is refused at once** (`node/outage.go`). While a group is known to lack a majority, 64 calls wait as before,
  in case it returns, and the rest get their `503` without holding a connection. Known decisions are still told. A node
  with few clients behaves as it did, and so does one that reaches a majority by way of another node, since no crowd
  forms there.
- **Handshakes take turns** (`server/port/turnstile.go`), on half of the threads. A turn is never held while waiting for
  a client, so a slow one blocks nobody. The newest goes first: after a pause the oldest have no client any more, and
  each that succeeds gives a pool a connection that spares it many others. The price is that in a burst the unlucky are
  cut off after 2 to 3 s, where all would have been late. That did not last.
- **After a stall, admission doubles its limit** in each period without a time-out. It had allowed as many calls as were
  answered in the last 100 ms, which on slow disks is hardly more than were let in. One node thus shed for 2 s after it
  was well again. A Go client narrowed its window to that node, and 2,966 of its calls queued there while the other
  replicas were idle. [Both rules have since been replaced](admission.md#the-second-slow-is-not-overloaded).

### Its wrong guesses

- *One turn is half of two cores.* It was far less. On a busy machine each hand-over waits for the scheduler, and a
  handshake read its client's two flights in several pieces, each with a turn. All that was left in the third row was on
  the slowest machine, in that queue.
- *The late requests of the first trial are the retries of those that were sent away.* They began before anyone was. The
  recorder had run out of ports to the frozen node and stalled. It now runs on two machines, with half of the load each.

## Second design: in order, and the crowd sent away

### Connections broken after a freeze

Handshakes took turns, the newest first, and one that got none in 2 to 3 s was cut off. The
[audit](auditing.md) still found 2,680 connections broken 7 s or more after a node that had been frozen woke, and bursts
of 341 and 887 cut off at nodes that had been running all along. The cause of the first was not known.

The trials here use the audit's recorder and judge, at the peak, with mutual TLS, against five two-core virtual
machines. Those were 50 to 80% busy with no fault, and their speed changed from minute to minute. Their traffic goes
through a tunnel, which takes nearly as much processor as the node.

### What a woken node meets

Counters in the port, and the kernel's, for a freeze of 12 s on `ddfa012`:

| seconds after waking | 0 to 1 | 1 to 2 | 2 to 3 | 3 to 4 | 4 to 5 |
|---|---|---|---|---|---|
| accepted | 7,312 | 6,429 | 237 | 0 | 132 |
| handshakes completed | 309 | 797 | 767 | 734 | 365 |
| cut off | 0 | 0 | 2,663 | 6,786 | 1,091 |

The kernel's backlog takes the first 4,096 clients and drops the rest, which try again every second or two. So some
13,000 arrive just after the waking, at a machine that can greet 700 a second. **No order of service helps with that:
nearly all must be sent away.** The cut-off counted from each one's arrival, so the last went 4.4 to 5.1 s after the
waking, and after 5 s that is a breach.

### Can a handshake be made several times cheaper?

Not with the standard library. The server's share, in µs, on the fastest and the slowest of the five when idle:

| | fastest | slowest |
|---|---|---|
| X25519 with ML-KEM, and certificates on P-256: as it is | 225 | 321 |
| X25519 alone | 173 | 209 |
| P-256 alone, which costs Go's clients a second round trip | 156 | 198 |
| Certificates on Ed25519, which browsers refuse | 201 | 266 |
| A resumed session, if the client keeps tickets; the recorder does not | 145 | 163 |

In a storm it was about 450 µs, a third of it in allocating and growing stacks, and the packets seemed to cost about as
much again. Doing without ML-KEM would save perhaps a seventh of the whole. But a storm feeds itself, so that tells: of
the last trials below, all four without it were clean, and two of three with it. A slot's value may still be secret when
recorded traffic can be broken, so **it is given up only while handshakes are backed up** (`port/thrift.go`), and never
between nodes. Handing the connection to a new goroutine after the handshake, so that the grown stack serves the next
one, saves 22 MB of 185 for 2,000 connections. No saving of time showed.

### Ways to send a crowd away

Two of five are frozen for 12 s. Breaches of promise 4 are those of one recorder, which offers half of the load. Most
rows are one run, and the rest of the service changed between them, so read them for the kind of failure.

| | the woken nodes | the others |
|---|---|---|
| Newest first, cut off after 2 to 3 s | 9 breaches: over at 5.1 s | none |
| In order. Once one has waited 2 s, all but 256 are closed, and so are newcomers for 3 s (`9df7312`), in four variants | over at 4.0 to 4.9 s | none in two runs; **1,303 and 3,460** in two |
| Close the port itself for 2.2 s, so that the kernel refuses them (3,600 a second, a busy loop on the woken) | over at 2.9 s | **27,907** |
| Hold the crowd in a lobby, and send it away over 4 s (`76d6726`) | over at 4.2 to 7.1 s: on a slow machine `Accept` took only 3,000 to 4,000 a second | 12, 145, and a collapse |
| The same with three turns in place of two, and with four | 457, and over at up to 9.7 s | a collapse in two runs of three |
| Take the backlog with bare system calls, and send at least 2,000 a second away | over at 3.9 to 4.6 s; 14,000 taken in the first second | 405 and 225, late behind a burst |
| No least pace, no making up for a long step, and those served count as having left (`d8242a8`) | over at 4.3 to 4.6 s | none in two runs, and 304 in one; with a third turn, 690 |

### The nodes that were well

On `0b48197` the woken nodes were done by 4.7 s in every run at the peak. But in one run of six a node that had been
running all along answered 731 requests late, by up to 1.2 s. The retries had slowed its calls to 0.3 s, its pools
dialled 1,700 times in a second, and it then worked that queue off at 500 a second, while its calls had time to spare
again.

So a long queue that has begun to shrink now gets twice the turns, and a woken node keeps some of its crowd to serve
after the spell (`4e26f3f`). With extra turns such a queue drained at 750 to 950 a second, against about 450, in the few
cases that the counters caught. **That it helps overall is not shown.** To provoke the case we offered 3,300 a second,
with a busy loop on one healthy machine. Breaches of promise 4, of both recorders, in alternate runs, with three times
the turns:

| | | | | |
|---|---|---|---|---|
| without | 7,475 | 19,201 | 0 | 0 |
| with | 490 | 1,442 | 17,105 | 15 |

The machines' speed drifted by more than the effect, and the first two pairs had looked like proof. Many of those
breaches were `429`s, so we settled on twice the turns.

The 15 were of another kind. They had all connected at one moment, and were all reset at 5.06 s, a second after the
lobby was empty, when the recorder's keep-alive probed. We infer that their resets were lost, which TCP does not repair.
The lobby now reads a hello before it closes, so that the connection ends in the ordinary way (`a46e594`).

### Its result

On `12a4785`, with two recorders. Each line is every run that was made of it.

| | runs | breaches | the slowest HTTP request at a node that had been running |
|---|---|---|---|
| The peak: two frozen for 12 s, and then two others | 6 | none | 1.2 s |
| The peak: one frozen for 12 s, two for 12 s, three killed, all killed and three started, one frozen for 25 s, two killed | 1 | none | 1.5 s, in an outage |
| 3,600 a second: as in the first line | 1 | **44,142** of 1.6 million owed, mostly `429`s at the nodes that were well | 3.6 s |

At the peak the woken nodes had answered or sent away their whole crowd by 4.7 to 5.4 s, of the 7 allowed. The margin is
less than a fifth more load: `0b48197` had passed its one run at 3,600, on a better minute or by being better. The
timeline of these trials came from their schedule and allowed 0.1 s for clocks. Once that was too little, and 48 answers
of a node that had just woken were taken for those of one still frozen. Two other trials ran over each other by mistake,
on the same nodes. The judge reported violations of safety in them, which were put down to that, and they are not
counted.

### What the second design kept

- **In the order of arrival** (`port/turnstile.go`). A pool stops dialling as soon as enough handshakes are through,
  whichever those are, so newest first bought nothing, and it starved the oldest. Its one use was to skip clients that
  had gone. The kernel knows that, and nothing is computed for them.
- **Nobody is sent away until somebody has really waited 3 s,** counted from when the hello reached the machine. So a
  freeze is noticed with the first connection, and a burst that can be served is served. At 2 s, 17 late answers were
  followed in one run by 192 broken connections.
- **The crowd leaves at an even pace, over 4 s** (`port/lobby.go`), and as many as fit are served meanwhile. In the
  lobby a client is a bare descriptor. The accepting goroutine had not been short of processor but of its thread, which
  it lost in ordinary system calls.

### Wrong guesses about the crowd

- *Send the crowd away at once, so that it can ask elsewhere.* It does ask elsewhere. Ten seconds' worth of two nodes'
  clients, in two seconds, doubled the load on the three that were well, and the slowest of those then broke the
  promise. The cheapest refusal was by far the worst.
- *More turns will drain the queue sooner.* They take the processor from the calls, whose connections are then held
  longer, so more are dialled.
- *The cryptography is most of the cost.* It is half of the process's part, and so about a quarter.

### What it left

A machine with no processor to spare completes 300 to 900 handshakes a second, so a burst of more than about a thousand
new connections there is late. The clients of a woken node still raise the others' HTTP load by up to 70% for three
seconds, if two wake together. A pause of under 3 s is noticed late, and its smaller crowd goes in one lump. Other
systems than Linux do not tell how long a hello has waited, so there every pause is noticed late.

## Third design: a frozen majority

### An overload that outlasts its cause

A majority frozen for 6 s kept promise 4 and one frozen for 8 s [did not](the-go-clients-backlog.md#what-was-left), in
trials whose recorders ran out of sockets. And [two collapses](coming-back.md#where-it-stood) of over a minute had
never been traced. **Three causes are mended here, and the promise is still not kept after a long freeze at the peak.**

The trials use the audit's recorder and judge at the peak, with TLS, against five machines of two cores. Eight recorders
shared the load, on 16 to 32 cores, and every request was sent. A throwaway build logged the port, the door and the
client's links four times a second. The recorder's HTTP and gRPC callers wait 10 s for a node. We also ran it with the
3 s that [clients are told to use](../docs/clients.md#writing-your-own-client), and call that their *patience*.

Each set of trials had fresh machines, and their speed mattered more than any change: with two nodes frozen, the other
three were 43 to 48% busy in one set, and 62 to 68% in another. **Only runs of one set can be compared,** and each
figure is one run.

### What a long freeze does

- **A frozen majority collects nearly every caller.** The two that run refuse at once, so each call goes on until it
  meets a frozen node. After 8 s some 17,000 wait at each. Only 4,096 are in its backlog; the rest repeat their first
  packet.
- **The woken machines are short of processor for packets.** Their traffic goes through a tunnel, and the node got 0.6
  to 0.9 of a core. The lobby then sends away at most some 10,000 clients a second, and often half that.
- **Those ask again at the nodes that were well,** at up to 8,000 a second each, where 1,300 is usual. That surge comes
  two to four seconds after the waking, when the door has finished [easing in](coming-back.md#the-crowd).
- **The Go client had closed its connections,** and reached the woken nodes again after 6 to 7 s.
- **gRPC callers had gone on sending.** A node woke to 1,000 calls for each second of its freeze, which made thousands
  of goroutines. The lobby stood behind them for a second after 8 s, and for two to four after 30 s.

### The collapse

Killing two nodes just after the load began was clean this time, at 3,800 and at 4,500 a second. But a freeze sets off a
collapse at the plain peak, and on slow machines so did the return of a third node at 3,600. We take it to be the same.

On these machines a refusal costs over half as much as an answer, since most of either is packets, and a caller tries
three times. So handshakes and refusals alone can keep the processor behind. A call then waits 200 ms or more **however
few are let in.** The door took that wait for a reason to narrow, which lowered the rate of answers, by which it
narrowed further. It ended at its floor of 128 calls. A node that can answer 5,000 requests a second answered 400 to
1,000, and refused 4,000.

Three frozen, in one set. "Late" is the judge's count for a majority, and then for a running node:

| the door's floor | 8 s, with 10 s of patience: late | answers in the first 6 s | 14 s, with 3 s of patience: last `429` |
|---|---|---|---|
| 128 | 8,850 and 6,057 | 92,000 | 4.9 s |
| **1,024, and 256 for the Go client** | 3,767 and 0 | 127,000 | 1.7 s |
| none, and refusals in the outage held for 0.3 s | 9,869 and 13,576 | 104,000 | |

With no floor, calls ran out of time after they had been paid for.

### What the third design kept

- **The higher floor, with TLS only** (`9911ace`). In that trial the limit jumped to it, and now it grows there by
  steps. It harms an ordinary overload, so it now holds [only for 10 s](admission.md#with-tls-it-was-a-step-back)
  after a start, a pause or an outage. The price is that in a lasting overload a call waits for 1,024 others, which on a
  slow node is long.
- **The Go client shelves a silent connection** (`dcd0dc0`). It dials as before, and uses whichever speaks first.
- **After a pause of 20 s, a gRPC connection with over 16 KiB waiting is closed** (`0981198`). Its client then needs a
  handshake, through the lobby. With a threshold of 5 s and a freeze of 8 that took 5 s, so shorter pauses are left
  alone.

`185cede` against these three, in turn. The trial build also opened the lobby's connections on other goroutines, to no
visible effect, and that was dropped.

| | patience | before | after |
|---|---|---|---|
| *Quick machines* | | | |
| two frozen for 12 s | 10 s | clean | clean |
| three killed and one back, at 3,600 a second | 10 s | clean; the Go client's backlog gone at 1.5 s | clean; 1.0 s |
| three frozen for 14 s | 3 s | clean; last `429` at 4.3 s | clean; 2.7 s |
| three frozen for 8 s | 10 s | **20,701 and 2** late; over at 8.3 s | **10,196 and 6**; over at 6.4 s |
| *Slow machines: one was 90% busy with refusing alone* | | | |
| three frozen, for 30 s before and 60 s after | 3 s | **79,035 and 14,619**; 22,000 answers in 6 s | **30,884 and 18,972**; 61,000 |
| three cut off for 12 s, from the clients too | 3 s | | 18,000 answers in 6 s |

None of the last three runs had recovered when it ended, nine seconds after the return. In another slow set, `185cede`
missed 79,455 answers with only two nodes frozen for 12 s.

### What failed then

None of these was committed.

- **Holding the door narrow through the surge.** The well nodes kept their waits short for longer, but every refusal
  came back, and nothing recovered.
- **Closing the woken node's port for a growing share of each tenth of a second,** so that the kernel refuses the crowd
  in two packets instead of eight. It served too few itself, and the others got the crowd sooner: 17,000 answers in 6 s,
  where the set before had given 59,000. Even two frozen nodes then made a collapse.
- **Holding refusals during the outage,** so that pools have 1,500 connections ready. The surge soon needed more.
- **Having the lobby sleep between small batches,** since a goroutine that wakes runs next. It then got too little
  processor, and sent the first client away after 2.9 s.
- **Beginning a spell as soon as the queue looks hopeless.** It made well nodes hang up after 1.5 s on clients that they
  might have served. Confined to queues of over 4,096 it helped after a cut (32,000 answers against 18,000), but was
  tried in no other scene, and that run did not recover either.

### Wrong guesses about overload

- *More sockets will show that the promise is kept.* They showed that it is not. Nor were sockets enough: with 16 cores
  the recorders were 90 to 98% busy at a waking, and held up the handshakes themselves.
- *The woken nodes are the trouble, so spare them.* Whatever they do not serve goes to the two that were well.
- *In an overload, a narrower door is the safe side.* Not where a refusal is nearly as dear as an answer, and is asked
  again.

### What the third design left

- **With 10 s of patience, a long freeze leaves about 100,000 callers,** by the recorder's rates. By our estimate each
  well node gets 25,000 of their retries within four seconds, which is about all that it can refuse. No order of service
  cures that. Larger machines should: [the audit](auditing.md#a-majority-that-wakes-from-a-freeze) later missed
  no owed answer on four cores, in one run.
- **Every attempt so far has managed the handshakes, and none has avoided them.** They come from HTTP/1, where a call
  that waits holds a connection. The port prefers it even for clients that offer HTTP/2, as curl and Go's do. Serving
  the slots over HTTP/2 would give such a client one connection a node. It was not built. It would need a path as cheap
  as that for HTTP/1, and stale calls would pile up in a freeze as gRPC's do.
- **After a cut that includes the clients, no hello has waited at the node,** so its spell begins 3 s late and outlasts
  the 5 s. A silent loss of power was not tried.
- **On a machine that is about two thirds busy without a fault,** an overload can still outlast its cause. For how long
  was not measured.
- **Each Go client sends five pilots a second for each group** in an outage. Eight clients and 200 groups seemed to
  double the packets at the well nodes. Sending them together should be cheap, and was not built.

Runs that had not recovered were ended by killing their recorders, which loses the end of the record. In such records,
and in no complete one, the judge found decisions whose proposal or winner was missing. For the four missing winners we
checked that the workload has a rival with the same value. One set of runs was void, since its machines began 5 s apart.

## A pod without a limit

Handshakes are paced by the number of cores, and a pod with a request for CPU but no limit sees all of its host's. With a request of 2 on 64 cores, it would compute 32 at once, and need 2,048 requests
in its run queue before it called anything a storm. The chart now passes the request as `serve --cores`. Setting `GOMAXPROCS` would do the same, but keep the pod's calls off the host's idle cores. We did not measure this on a real cluster.
