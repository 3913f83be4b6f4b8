# Storms of handshakes

## The problem

[Handshakes took turns](after-an-outage.md), the newest first, and one that got none in 2 to 3 s was cut off. The
[audit](auditing.md) still found 2,680 connections broken 7 s or more after a node that had been frozen woke, and bursts
of 341 and 887 cut off at nodes that had been running all along. The cause of the first was not known.

The trials here use the audit's recorder and judge, at the peak, with mutual TLS, against five two-core virtual
machines. Those were 50 to 80% busy with no fault, and their speed changed from minute to minute. Their traffic goes
through a tunnel, which takes nearly as much processor as the node.

## What really happens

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

## Can a handshake be made several times cheaper?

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

## What was tried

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

## The nodes that were well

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

## The result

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

## What was kept

- **In the order of arrival** (`port/turnstile.go`). A pool stops dialling as soon as enough handshakes are through,
  whichever those are, so newest first bought nothing, and it starved the oldest. Its one use was to skip clients that
  had gone. The kernel knows that, and nothing is computed for them.
- **Nobody is sent away until somebody has really waited 3 s,** counted from when the hello reached the machine. So a
  freeze is noticed with the first connection, and a burst that can be served is served. At 2 s, 17 late answers were
  followed in one run by 192 broken connections.
- **The crowd leaves at an even pace, over 4 s** (`port/lobby.go`), and as many as fit are served meanwhile. In the
  lobby a client is a bare descriptor. The accepting goroutine had not been short of processor but of its thread, which
  it lost in ordinary system calls.

## Wrong guesses

- *Send the crowd away at once, so that it can ask elsewhere.* It does ask elsewhere. Ten seconds' worth of two nodes'
  clients, in two seconds, doubled the load on the three that were well, and the slowest of those then broke the
  promise. The cheapest refusal was by far the worst.
- *More turns will drain the queue sooner.* They take the processor from the calls, whose connections are then held
  longer, so more are dialled.
- *The cryptography is most of the cost.* It is half of the process's part, and so about a quarter.

## What remains

A machine with no processor to spare completes 300 to 900 handshakes a second, so a burst of more than about a thousand
new connections there is late. The clients of a woken node still raise the others' HTTP load by up to 70% for three
seconds, if two wake together. A pause of under 3 s is noticed late, and its smaller crowd goes in one lump. Other
systems than Linux do not tell how long a hello has waited, so there every pause is noticed late.
