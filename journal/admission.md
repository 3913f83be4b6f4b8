# Admission: how many calls to let in

Offered more than it can serve, a node should keep serving, refuse the rest in time, and be normal once the load is. It
must also never refuse what it could have answered within promise 4. Six designs tried this. The first four each
measured the overload in another way, and each mended a side effect of the one before. The fifth measured nothing:
a node worked on 512 calls, or 2,048 if it had the time, and the others queued and were refused late. **The sixth keeps that queue, and refuses
on arrival while it is long** ([the rule](../docs/architecture.md#answering-in-time)). It comes first here, and then the fifth.

## The sixth: refusing on arrival

At twice its capacity the fifth design kept 41 to 60% of it, and every call was slow. We measured five nodes of one core with mutual TLS, and a throwaway
HTTP/2 client: 3 s of closed loop for the capacity, 65,000 to 76,000 a second, and then twice that for 5 or 6 s. The machine was heavily loaded, and each row is one run, so
only large differences mean anything. A closed loop after the overload gave 77 to 98% of the one before it, so the shares below are too low if anything.

| | share of capacity | answers, p50 | refusals, p50 |
|---|--:|--:|--:|
| 2,048 places; every call queues, and the oldest are refused after 150 ms once one has waited in vain | 59% | 0.8 to 1 s | 0.8 s |
| refusals on arrival | 84%, 69% | 0.3 to 0.9 s | 7 to 25 ms |
| and 1,024 places | 83% | 0.25 s | 7 ms |
| **and up to 4,096 while the neighbours keep up** | 80% | 0.25 s | 4 to 9 ms |
| the same from 512 | 74%, and a closed loop of 4,096 was refused | 0.3 to 0.7 s | 6 ms |
| values of 4 KiB, each taking one place | 62%, and not normal after 3 s | 1.4 s | 0.1 to 0.3 s |
| **and counting as three** | 98% | 0.4 s | 10 ms |
| values of 64 KiB, counting as 33 | 90%, 72%, 82% | 0.3 to 1 s | 7 to 55 ms |
| 32,000 callers that ask again at once, on the second row's build | 76% | 0.3 to 0.5 s | 15 ms |

With small values and no retries the waits were normal in the second second after the overload. With 64 KiB that took two, and in one run a node closed four
connections. [A later trial](the-other-interfaces.md#what-is-left-worst-first) found nodes doing that because their memory was short.

**A late refusal costs about twice as much as a prompt one.** We had hoped that one queue with a shorter limit would do. But a call that has waited finds
its request, stream and connection out of the cache, and 100,000 waiting calls are a large heap. Merely asking each whether its caller had gone took 5% of a node.

**Refusals are rationed,** two for each call that a standing line lets in. That one number answers two objections that sank the earlier designs. Callers that ask again
at once cannot take all of the processor. And a line behind a slow disk lets nobody in, so it refuses nobody whom it may yet serve.

**More calls at work made it worse.** They gathered at whichever node was slowest, whose links fell 300 to 500 ms behind, and were hedged. But 1,024 is barely what the peak
needs at 450 ms a flush. The old rule opened further places by yielding to the scheduler, one call at a time, and saw only its own node. An echo's delay
shows a backlog at either end of a link, and does not depend on disks or distance.

Then each rule was taken out in turn, against the tests of full links:

| without | | |
|---|---|---|
| serving the newest large calls first | six runs of six pass, and as many are served | deleted |
| asking only the node's own replica in a minority | a crowd in an outage is no longer refused at once | kept |
| passing over a replica behind a slow link | 161 and 151 of 400 calls are refused | kept |
| holding small calls for crowded links | all 12,000 refusals become `503` at the deadline, where 2,300 were | kept |
| waiting for full links instead of hedging | with all callers at one node, 98 are served in one run of two, where 112 are due | kept |
| waiting for room on the link to the first replica | 11 to 33 calls a run fail at their deadline, where none did | kept |

Refusing on arrival at a short line for the links refused up to 7 of 339 calls at three quarters of capacity: on a slow link a few slots with one home make a line.
So neither line refuses early below a weight of 2,048.

## Why one limit is enough

The earlier designs fought three things that were not admission's to cure.

- **Handshakes.** A waiting HTTP/1.1 call holds a connection, so any wait became a storm of dials. With HTTP/2 it does
  not, and the rest have [a limit of their own](handshake-storms.md).
- **Rival rounds.** A late call was sent to a second replica, which undid the first. [Now it waits](retrying.md).
- **Work for callers who had left.** A call's deadline and cancellation now travel with it.

| timing and overload | `9d2984a`: lines | named constants | now: lines | constants |
|---|---|---|---|---|
| the node: admission, retries, detection, batching | 1,718 | 51 | 848 | 12 |
| the server: handshakes and pauses | 393 | 13 | 198 | 4 |
| the Go client | 1,131 | 30 | 643 | 6 |
| all | 3,242 | 94 | 1,689 | 22 |

Whole files are counted, with their comments, at `64372e7`. The aim was half the lines and a third of the constants.

## A fixed limit collapsed

The limit began as one number, 2,048, and passed every scene on one machine. A trial without it showed nothing either:
`surge --deployed --duration 6s --surge-rate 24000` had a p99 of 1,518, 4,317 and 1,694 ms with it (the second with
43,845 late, which we did not trace), and 1,476, 1,527 and 1,699 without. Those callers bound themselves.

Then came five separate machines of two cores under the audit's load, whose HTTP callers speak only HTTP/1.1 and wait
10 s. **One freeze of a majority, for 8 s, cost `64372e7` 361,000 owed answers, and it never recovered under load.** No
answer was wrong. The nodes' links went down and up, since their readers queued behind thousands of goroutines. Timers
took a fifth of a node and new connections a quarter, and with the rest 2,048 calls could not end in time. Five nodes on
two cores of one machine had shown the same with callers that wait a second.

The same freeze on fresh machines, one run for each figure. *Missed* counts the attempts that began 5 s or more after the
waking, and ended within 18 s of it, late or with no answer. It leaves out those that hung, which flatters a collapse.

| | missed | |
|---|---|---|
| `9d2984a` | 268,000 | serves again after 12 s |
| 2,048 calls | 118,000 | collapse |
| and the acceptor yields before each connection | 112,000 | collapse |
| and it stops while 256 handshakes wait, but does not yield | 98,000 | collapse |
| both, and no timer is shorter than 100 ms | 90,000 | collapse |
| 512 calls, and those timers | 162,000 | collapse |
| the same, and it yields; stops; does both | 23,000; 17,000; 21,000 | recovers |
| 512 calls, the usual timers, and both | 2,250 | recovers |
| 512 to 2,048 calls, and it yields | 82,000, 45,000 | serves half or more |
| **512 to 2,048 calls, and both** | **394, 58** | normal within 3 s |

So it takes fewer calls and fewer new connections together. Slow disks need the 2,048, so the places beyond 512 are
handed out by a goroutine that yields before each, which takes no time only if a core is idle. The aim was to miss none.
The freezes of 20 and 30 s were not repeated, and the last row's build polled its count of handshakes, where the code
now waits on a channel. The price is that a pool's storm keeps other new clients in the kernel's backlog too.

The old rules went together (`880aa56`), so we cannot say what each alone was worth. What follows is the record of
them, in the words of their day: *the door* is admission, and none of the files named exists any more.

## Twice capacity with TLS

The aim is 80% of capacity, and normal again within 2 s. **It is not met.** Three nodes had a core each, so that one machine could offer twice what they
decide flat out (17,000 to 24,000 a second), for 5 s, and then a quarter of that load. The callers do not retry, and wait 1 s or 3 s. Each figure is one run, on a busy machine.

| decided a second: during; in the 4 s after, of about 9,500 | callers wait 1 s | 3 s |
|---|---|---|
| HTTP/2, `08e36e2` | 2,880; 7,058 | 16,004; not normal after 4 s |
| with input taking turns | 12,538, 9,548, 9,864; **1,372, 142, 747** | 17,230, 20,316, 20,743; not normal |
| **and time in the socket counts** | 13,846, 9,223; 8,918, 7,280 | 18,912, 14,986; normal after 0.7 and 3.4 s |
| the same, but only on a node with 64 calls at work | 10,934, 8,940; 10,908, 6,162 | 14,025, 11,839; after 3.8 and 3.4 s |
| HTTP/1.1, `08e36e2` | 2,048; 3,598 | 15,037; not normal |
| HTTP/1.1, with [the present rule for storms](handshake-storms.md#telling-a-storm-by-its-queues) | 8,816; 10,028 | 18,572; not normal |

A socket holds seconds' worth of requests in HTTP/2, and a caller's cancellation stands behind them all. So a node went on deciding for callers who had
left, long after the overload. It now asks the kernel how much has arrived, and counts the time since towards the 400 ms. A trial at 200 ms was normal after 0.6 and 0.8 s.
We kept 400, since the surge has waits of 200 ms that end in an answer.

Two things stand in the way. By the profile a refusal through net/http costs about a third of a decision, and if so, refusing the excess leaves half of capacity. And in HTTP/1.1 the
queue is in the client's pool, where no node can see how old a request is.

## The collapse on two cores

[The sixth audit](auditing.md#the-collapse) found that five nodes of two cores could stay down for as long as the load lasted. We played its
load at such machines, with five million slots and more: 11,500 requests a second, 40% of them over HTTP/1.1. With no fault they were 85 to 95%
busy. The node had about one core, and the network's tunnel and the host took the other. After three nodes had been frozen for 8 s,
`08e36e2` still refused thousands a second when the load ended 19 s later.

### The cause

A line of counters each second showed **1 to 4 flushes a second, and round trips of 1 to 2.5 s between nodes,** on an idle disk and network. An
execution trace showed why. In 1.5 s of it the flusher ran for 0.2 s, and stood in the run queue or at a lock for the rest. So did the readers of the
peers' links. Three quarters of the processor went to clients and to timers.

That is priority inversion. Five goroutines end calls, thousands begin them, and Go serves all alike. Each time that one of the five met
a lock or was preempted it lost a pass through the run queue, 20 to 100 ms. So calls ended as refusals, each refusal came back twice, and the
queue stayed long. Admission could not help, since the cost of a request is spent before it gets there. Three things fed the loop:

- **Timers.** Each call and open slot had its own, and each expiry was a goroutine that took a group's lock: 17% of the node, and only in an overload.
- **Four threads on two cores.** The kernel set one aside while it held a group's lock. A reader then waited 25 to 30 ms about once in 70 messages.
- **The acceptor yielded before each connection,** which took 9 ms. At 110 a second the kernel's backlog was a queue of 37 s, so all who reached its head had left.

### The trials

One run each, of three nodes frozen for 8 s. The machines' speed drifted, and the first six rows had smaller load machines. *Missed* counts owed answers.

| | missed | after the waking |
|---|---|---|
| `08e36e2` | | 1 to 4 flushes a second; no recovery in 19 s |
| Input takes turns of 2 KiB, in one line; handshakes are not paced | | The replicas are well, but HTTP/2 starves behind 4,000 connections of HTTP/1.1. |
| Two lines, handshakes behind the second, and one goroutine for the timers | 43,126 | 4 to 7 flushes a second; normal after 12 s |
| and two threads | | **100 flushes a second and round trips of 40 ms within 1 s;** dials stay stuck |
| Two threads and those timers, but no turns; the acceptor never yields | 455,829 | collapse |
| Turns of 8 KiB, and hellos that are over 1.5 s old are closed at once | 72,148 | Their retries fill all five nodes. |
| The same, none closed early, and the acceptor yields at every 32nd | 32,782 | |
| and a backlog of 256; and turns of 16 KiB | 25,447; 24,103 | Only with 16 KiB is HTTP/2 in time. |
| 16 KiB, and 2,048 calls at once in place of 512 | 82,260 | So that tier stays. |
| **16 KiB, with [the present handshakes](handshake-storms.md#the-decision)** | **23,690** | normal after 6 s; all that miss are HTTP/1.1 |

Accepting every dial and serving the newest first missed 41,490, where the same build in order missed 78,710. It keeps a goroutine for each of
12,000 hellos, and leaving them with the kernel was better than both. Turns of 4 KiB with handshakes that did not wait behind them missed 245,204: nodes took
7,000 connections and had no time left for those. A second admission queue for calls that hold a connection (`27ce48f`) gained nothing after a loss of
power, with 864 late against 302, and went in `5abd433`. What did help there is [the filter](coming-back.md#the-filter-comes-first).

### Where it stands

`09c0380` on five fresh machines with five million slots, under the audit's load from eight processes on two machines of eight cores. The losses of power
were real. It is one run, of 1,520,593 requests, and no answer was wrong or lost.

| fault | missed, about | after the return |
|---|---|---|
| Three lose power, and boot 7 s later | **0** | ready after 2.3 to 3.8 s |
| All five do, and boot after 5 s | **0** | ready after 1.6 to 2.3 s |
| One is frozen for 6 s | 2,700 | |
| Three are frozen for 6 s | 25,000 | the median is under 100 ms after 4 s |

All that were missed spoke HTTP/1.1. The counts by fault are a script's, which is stricter than the judge: that found 21,616 in all, and 11,944 requests
that a running node took over 2 s for. For the single freeze the acceptor's pace matters. Taking 16 connections for each pass through the run queue missed 3,565,
32 missed 548, and 64 missed 1,026, with room for 64, 128 and 256 waiting hellos. For three nodes it did not help. The present 8 to 32 were not tried on these machines.

An empty disk copied 4.0 of some 5.8 million records in 67 s under that load, **60,000 a second** where the audit saw 16,000. So slow copying was a symptom. We did
not wait for its end, and 239 requests in HTTP/1.1 were missed meanwhile.

**Was it a regression? We cannot say.** `9d2984a` has no HTTP/2 for slots, so both builds got two thirds HTTP/1.1 and a third of the Go client, on empty stores. After
the freeze of 8 s it missed 45,143, of which 19,897 were the Go client's, and was normal after 11 s. The present build missed 39,775, none of them the Go client's. But at least two of the eight
recorders had failed to start against the old one, so it had the lighter load.

With no fault, `verdict bench peak --http 2` at such machines, in turn, had a median of 8.7 to 9.3 ms and a p99 of 44, 22 and 51 ms at `9d2984a`, whose worst second was the first.
At `5abd433` they were 11 to 12 ms, and 26 and 24; three runs just before had 26 to 27.

### What remains

**HTTP/1.1 callers that dialled a frozen node are still missed.** A freeze of 8 s leaves about 37,000 such requests, each on a connection that has had no
handshake. By our estimate one costs 1.6 ms with its packets, so they are 60 s of a core, and the three woken machines have about 10 to spare before answers are due. To send
them away costs a quarter of that, and each comes back twice. So they get what time is left over, and most time out. HTTP/2, the Go client and the proxy have no such crowd.

On one machine, with `verdict chaos SCENE --tls --pin`, these are the requests that a running node took over 2 s for. Every run is here but one, whose
directory we deleted under it. Other work shared the cores, and only runs in bold had quiet ones. None gave a wrong answer.

| | `5abd433` | `845e4d3` | `08e36e2` |
|---|---|---|---|
| `slow-disks` | 2,992 | 6,235; **0** | **762** |
| `three-return` | | 4,353; 0 | 651 |
| `frozen-majority` | | 7,246 | |
| the same, `--http 2` | 2,352; 65,053 on a slower machine | | |
| `--seed 1 --rate 3000` | 27,629, and 4,127 owed answers missed | 10,300 | |
| `--seed 3 --rate 3000` | 42,977, and 8,891 missed | **11,378** | |

With four threads `slow-disks` had **0** and `three-return` 2,156. Beside another load on eight cores, `three-return` had 23,100 and missed 3,124 at `09c0380`.
So one core is still not enough for these scenes to pass reliably.

### Wrong guesses about the collapse

- *It is work for callers who have left, or a duel of retries.* The counters showed hardly any call abandoned. Retries fed it, but the order of work kept it up.
- *With input taking turns, one limit of 2,048 calls will do.* It missed three times as many.
- *A turn is one read.* A TLS connection that has seen only small records reads a kilobyte at a time, and stayed 15 s behind. A turn is now a number of bytes.
- *The surplus of threads is harmless, since the kernel chooses among them.* It does not know which holds a lock.

One run was void: a benchmark on other directories had advanced the rollback counters, so all five nodes rightly took their disks for old.

## The first design: Little's law

The aim: at twice what it can serve, a cluster says 429 early, keeps 90% of its best throughput and bounded memory, and
recovers within 2 s. **All but the 90% is met.**

### How it was measured

`verdict bench` opens a connection for each request in flight, and at 55,000 a second the generator itself fell 5 s
behind, with or without shedding. So most runs used a throwaway open-loop client with 15,000 connections opened
beforehand, which ignores `Retry-After`: 3,000 proposals a second, then 8 s of overload, then 3,000 again. Capacity is
`verdict bench flat-out` on the same cores. The machine was running other work, and capacity moved by a quarter from one
minute to the next.

### What happens with no limit

With only a fixed bound of 32,768 calls a node, five one-core nodes (capacity 28,000) that were offered 54,000 a second
decided 28,900, 11,000, 856, 301 and then **none, even four seconds after the overload had ended**. Queues grew past the
deadline, and all work was for callers who had left.

### A limit that follows the wait

A fixed, low bound would refuse a burst that the cluster can absorb, would cap throughput between distant replicas, and
would say 429 where a lost majority calls for 503. So the bound follows Little's law: while answers take 100 ms longer
than at their best, admit as many calls as are answered in a tolerable wait; otherwise let the bound drift up. The same
run then kept 19,000-36,000 a second, and had a p99 of 21 ms from the second second after.

Runs found three mistakes in that first version (6f9d472):

1. **It remembered too long.** A burst of 10,000 was mostly shed because the burst before it had been slow. Evidence now
   lapses when no call comes.
2. **No answers was no evidence**, on purpose, to keep a lost majority from looking like overload. At six to eight times
   capacity nothing was answered, the bound opened, and the collapse was back. Counting time-outs while a majority is in
   reach was not enough: with 1,024 calls a node still admitted, the cluster had not recovered after 4 s at 3,000 a
   second. A call that times out has been tried on every replica, and such runs cost 3 to 4 ballots for each decision
   overall. With 64 calls a node, it recovers within 1 s.
3. **The floor of 1,024 calls** is there so that a closed loop of 1,024 clients is never shed, but it made admitted
   calls wait 350 ms. A floor of 256 gave the same throughput (13,600 against 13,200, medians of four) at 120 ms. The
   floor is now 1,024 until something is shed, and 256 while that goes on.

A fourth was found by reading: **one time-out was enough** to cut the bound to what is answered in 100 ms, and between
distant replicas that many are always in flight. Now more calls must time out than are answered. We took this for the
cause of the refusals in the long fault runs, and were wrong: see
[fault-testing.md](fault-testing.md#the-refusals-while-members-changed).

Tried and dropped: holding a connection's next request for 100 ms after a 429. With 12,000 closed-loop clients it gave
22,000, 29,600 and 32,300 decisions a second, against 27,000, 33,700 and 21,800 without: nothing that could be told from
noise.

### Distance is not a queue

"At their best" meant the best ever seen. We suspected that links which grow slower would then pass for overload, but
the simulated queue showed it only at 350 ms, and we nearly left it. Real processes settled it.
`verdict chaos far-outage` slows every link to 25, 35 and 50 ms each way, and each time leaves a 5 s backlog to a bare
majority. At 35 ms the bound fell to its floor of 256, which at 128 ms a call is less than the ordinary load, and **it
stayed there for as long as the links were slow**. The simulated calls had escaped because they moved in lockstep, and
left periods with no answer.

| `far-outage`, requests owed an answer that had none in time | plain HTTP | Go client |
|---|---|---|
| before | 74,164 of 464,660 | 43,746 of 543,875 |
| after (4253347) | 0 | 0 |

- *A floor of 1,024 throughout* would have passed this run, and failed at four times the load. It was not built.
- *Pings* measure distance directly, but share a connection with the queue that they are to be told from. Not built
  either.
- *What was kept:* shedding cannot make the calls fewer than the floor, so a wait seen with that few in flight is not
  one that it can cure, and the baseline rises to within 50 ms of it. The price is paid by a cluster that is truly slow
  and overloaded: in the simulation its admitted calls wait under 200 ms, where they waited 128. Judging "few" by the
  present count, and not over the calls' whole wait, made that 543 ms.

One `far-outage` in the next few still shed three requests: a single period's mean had been 4 ms over the bound, while
the client cleared its backlog. So it now takes 250 ms of queueing to begin shedding, and 100 ms to go on (1ab0add).
Four runs then passed.

The Go client's late answers had another cause: 1,024 calls a node cannot clear such a backlog in seven seconds when
each takes 200 ms. Its window now opens further while calls queue in it. The first rule, "while answers take under 300
ms" (4253347), also opened it for a node that was merely full. The second opens it only while answers stay within a
quarter of what they took in the usual window (c23f424). Useful decisions a second in an overload, in thousands, with
`verdict bench no-racers --go-client --rate R --timeout 1s`, in turn against old and new nodes:

| | client before either rule | with the rule | the same, held to 1,024 |
|---|---|---|---|
| first rule: nodes on four cores, capacity 43, offered 90 | 25, 20, 53, 43, 40, 45 | 36, 14, 25, 35, 36, 33 | 49, 33, 32, 30, 47, 36 |
| second rule: on two cores, capacity 20, offered 50 | 11, 12, 15, 7, 12, 18 | 10, 17, 18, 14, 17, 22 | 12, 15, 15, 10, 15, 18 |

These runs are rough: the generator was itself 0.1 to 1.4 s late at p99. They show that the second rule costs nothing,
and not that it gains. Turning calls away twice as early before their deadline was worse (10 to 13).

### What it kept of capacity

All five nodes on two cores, where capacity was 14,300-16,000 just before, and 17,700 at a quieter time:

| offered | decisions a second | their p50, p99 | 503s | p99 a second after | most resident |
|---|---|---|---|---|---|
| 34,000 | 14,200, 12,900, 12,900 | 152, 359 ms | 0 | 12-32 ms | 233 MB (190 flat out) |
| 100,000 | 350, 160 | | 15,000 | 9-12 ms | 241 MB |

So twice capacity keeps **73-88%**, depending on which capacity one believes. Other runs of earlier versions ranged from
65% to over 100%. The rest goes on saying 429: in a profile, refusing half of the requests took about 13% of a node,
most of it the kernel's write, which on loopback includes the client's receiving. At six times capacity refusing is
nearly all that a node does. Only clients that honour `Retry-After`, or a proxy in front, can mend that.

### Many connections

`go test -tags long ./test -run TenThousand -v`: 10,000 clients connect to one node and propose at once, propose again,
and reconnect at once after the node is killed. In nine such rushes all were answered rightly in 0.2-2.6 s; between none
and 5,843 were first told 429, and waited a second. A node keeps up to 4,096 descriptors back for its store and peers,
and answers connections beyond that with 429.

## The second: slow is not overloaded

The aim: never say 429 or 503 to load that could be served within 2 s. The [audit](auditing.md) had found two ways to
miss it. With all five disks at 450 ms a flush, 50,156 requests were refused or late. With three of five nodes restarted
alone, 51,078 were.

The trials used the audit's recorder and judge, with TLS, against five two-core virtual machines. A throwaway build
logged every half second what each node did, and could add a delay to each sync. The machines were uneven: three of them
lost 6 to 20% of their time to other guests, more as the day went on, and those three were the ones restarted. So **only
rows of one table that were run in turn can be compared.**

### Slow disks

The log showed processors half idle, pings of 5 ms, and four times the usual ballots. Two things had gone wrong.

- **Rounds undid each other.** A read that meets a vote waits a few usual decision times, and then finishes the round
  itself. Its higher ballot replaces the votes that still wait for the flush. The timers had learned 5 ms, and could not
  learn better until a decision ended.
- **Admission took the wait for a queue,** cut the calls in flight to 256 and then to 64, and so made a slow cluster a
  useless one.

| 450 ms a flush for 8 s, twice, at the peak | owed, and not answered in time |
|---|---|
| before | 328,497 |
| nodes: no rival round until a later proposal has won; shed only if pings are late too | 6,143 |
| the same rule in the Go client (on slower machines) | 5,021 |
| nodes: no rival while *most* later proposals wait. The client looks at its other links | 0 in one; the other began in a collapse, see below |

Nearly all of the 6,143 were slots of the Go client. When a call is late, the client also sends it to a second replica
(a *scout*), and takes the first node for failing if the second answers much sooner. Here both were answered by the same
decision. The scout won that race half of the time, and so a healthy node was blamed. All that node's calls then moved,
and each was a rival.

**Wrong guess: one later win shows that a call is late.** A retry of a decided slot wins at once, and one proposal in
twenty-five is such a retry.

What is kept:

- `node/pace/excuse.go`: a wait is no failure while most proposals begun after it wait too, for up to a second, or while
  it is no longer than others have just been. With no other traffic, the node's own flush time speaks instead.
- `node/admission`: the queue is the calls' extra wait, less what the node's own disk explains, and at most 8 times the
  delay of the quickest ping. A second bound closes by four for each time-out and opens by one for each answer. It
  replaces a mode with three constants, which a single bad tenth of a second could set off. The pings have
  [since been replaced](#the-third-shedding-by-processor-delay).
- While flushes are slow a call gets 1.9 s, not 1.5.
- The Go client sends no scout while most of a slot's replicas are late, and opens its window when a node says that its
  disk is slow.

`verdict bench slow-disks --patience 3s`, and with `--go-client`, now misses nothing: 1.00 ballots a slot, and a p99 of
920 to 950 ms, which is two flushes.

### Three of five

Here processors are scarce, and the profile is flat: packets cost, not decisions. A node that has just started is
dialled by every request until its first connections are free again. It had 1,500 after 0.7 s, and 3,000 if calls then
waited behind the Go client's backlog. Those handshakes are the overload.

| tried | what happened |
|---|---|
| Refuse HTTP calls for 2.5 s while over 256 of any kind are in flight (`f9469cc`) | The backlog filled that by itself. Every refusal came back twice, and nodes shed until 6 to 8 s after their start. |
| Never shed in the 7 s after an outage (`2dd8996`), since a refusal costs as much as an answer | **Collapse,** four times of four: pings of 2 s, and 576,000 breaches. It lasted until the other two nodes returned. |

The rule for the Go client that follows has [since been replaced](coming-back.md). Then the variants ran in turn, two or
three restarts each, at 2,600 decisions a second (first four rows) and 2,800.

| variant | restarts with no breach | last refusal, in whole seconds after the start |
|---|---|---|
| before all of this | 1 of 2 | 3, 6 |
| the new admission alone | 0 of 2 | 6, 6 |
| for 3.5 s, close connections while 32 handshakes wait | 2 of 2 | 2, 3 |
| that, and refuse the Go client while 150 calls are in flight | 2 of 2 | 1, 1 (over HTTP) |
| 256 handshakes may wait; the client's window starts at 64 | 1 of 3 | 2, 5, 6 |
| the same with 32 | 2 of 2 | 1, 3 |
| the same with 256, and the Go client refused | 2 of 2 | 2, 2 |

So admission was not what mattered, and the new one alone was no better than the old. Closing connections and refusing
the Go client are both kept (`server/port`, `node/outage.go`). The Go client is the right one to refuse: its refusals
share packets, and it queues the calls by itself. That also helps where two nodes survive and a third returns, and the
survivors may close no connection. That had 429s for 6 s and handshakes of 4 s. With both rules, six returns of either
kind broke promise 4 for none of 2.3 million requests, and HTTP was prompt again after 3 s. Two requests waited 2.4 s at
a survivor. In three of the six, HTTP calls beyond 512 were refused as well (`ee2a3ba`). That made no difference, and
was removed.

**Those six flattered.** At 3,000 a second the hold ended in a cliff: a second after the last refusal the Go client
opened its window fully, calls waited, pools dialled, and the nodes shed five seconds after the outage. It now opens
only while that adds little to the wait (`2663616`). Returns that broke promise 4: 3 of 13 before, 0 of 12 after, which
is weak evidence. At 3,300 a second these machines have no processor to spare, and it made no difference: 6 of 10, and 3
of 5.

### What it costs in a real overload

Five nodes on two cores, offered twice their closed-loop rate, in turn, three runs each, a little before `ee2a3ba`. The
HTTP connections were opened beforehand. Thousands of decisions a second:

| | closed loop | at twice that | their p50, ms | p99 in the first 3 s, ms |
|---|---|---|---|---|
| HTTP, before | 20, 22, 24 | 14.0, 13.9, 12.4 | 257-265 | 770-1,400 |
| HTTP, after | 22, 22, 23 | 14.4, 16.3, 12.3 | 138-174 | 910-1,210 |
| Go client, before | 27, 32, 31 | 30, 27, 27 | | |
| Go client, after | 28, 28, 29 | 23, 19, 26 | | |

Both recover within a second, and neither keeps 90% over HTTP. The healthy p99 of `verdict bench peak` did not move:
medians of six were 2.4 ms against 2.6 before, and 2.0 against 2.1 through the Go client. `peak-cut-off` over HTTP
misses 4 to 11 proposals, where it missed about 400: a crowded node no longer refuses what a neighbour is working on.

That table hid two regressions, which slower machines showed.

- *Shedding began at 450 ms of queueing,* to be generous. Callers that give up after a second had then asked elsewhere
  before any was refused. At 22,000 a second with `--timeout 1s`, useful thousands were 6.9 to 8.5, against 10.5 to 13.7
  before. Back at 250 ms (`0937bca`) they are 5.7 to 13.8, with a median of 10.8. Letting a ping count for 16 times its
  delay gave 11.5 to 14.6, but would take three slow disks and a burst of handshakes for a queue sooner.
- *A node that is short of processor time finds its syncs slow too,* and said so to the Go client, which opened its
  window. On one core that left 1,900 to 5,800 useful answers a second. The word now counts only if it comes within 15
  ms (`6612619`): 4,200 to 6,500.

Also tried:

- *Pings alone* (begin at 400 ms) hardly ever shed: waits of 850 ms, and 8,000 time-outs. Much of a saturated node's
  queue is in its flusher, which no ping meets.
- *Opening the client's window when a probe is 16 times quicker than its calls* fell for the same thing: 16,000 to
  20,000 a second against 26,000.
- *An integral controller* for the limit swung for seconds in the simulation. Little's law, with a rise of at most a
  quarter, does not.

### Three trials, none clean

Three trials on `0937bca` at the peak, on the same uneven machines. No answer was wrong, and **none of the trials was
clean.**

| fault | times | owed, and not answered in time | neither answered nor refused in 2 s |
|---|---|---|---|
| every sync suddenly takes 300 or 450 ms, on three or five disks | 9 | 26 | 2 |
| all five killed, and three restarted | 6 | 0 | 0 |
| three killed, and one restarted | 6 | 0 | 577, in two of the six; up to 3.0 s |

The 26 were not traced. A call that misses its home needs two phases, which at 450 ms is all of its time. The 577 came
over HTTP/1 at the survivors, as their majority returned and pools dialled.

The aim was also a simpler design, and that is only half met. Admission has fewer modes, but the timers, the client and
the port each gained rules.

Twice the trial's own loop started a machine out of step, so that disks were wiped in the middle of a record. The judge
rightly found lost and changed decisions, and those records were discarded.

## The third: shedding by processor delay

The aim: offered twice what it can serve, a cluster keeps 90% of its capacity and says `429` promptly. Admission had
been made [patient with slow disks](#the-second-slow-is-not-overloaded), and kept 56 to 86% through the Go client and 9 to 27%
over HTTP. **The Go client now meets the aim. HTTP still misses it:** its worst run is far better, but its typical run
is several times better on one machine and hardly better on another.

Unless a row says otherwise, five nodes shared two cores. Capacity is `verdict bench flat-out` for 3 s, and the overload
is `no-racers --rate R --timeout 1s` for 6 s straight after. The machines' speed moved by half from minute to minute, so
only runs made in turn can be compared.

### Where the processor went

We expected rival rounds. They were the smallest part. From `perf`, in percent of the two cores:

| | closed loop, HTTP | HTTP, collapsed | Go client, twice capacity |
|---|---|---|---|
| flushes, and messages from peers | 75 | 14 | not noted |
| clients' connections: accept, read, refuse, close | 12 | 42 | not noted |
| timers of calls and rounds, each on a goroutine of its own | under 1 | 19 | under 1 |
| reads of the disk | under 1 | not noted | 9 |

- **Over HTTP the collapse is the callers' time-outs.** A caller that gives up closes its connection, and the generator
  then closes its idle ones too. Every request then costs a new connection. Go shares the processor among goroutines,
  and the five that make decisions queue among a thousand that only refuse. With 256 calls in flight each took over a
  second, so the time-outs went on. Held to a fixed number from the start, the same nodes kept 56% (256 a node), 87%
  (512) and 14% (1,024). Admission began at 1,024.
- **A backlog read the disk.** A group keeps its last 128 writes, so that a vote is there when its decision comes. Each
  slot had one place, and with 50 in flight in a group they displaced each other. A slot now has eight places to choose
  from (`store/lookup.go`).
- **Repair chased what was on its way.** Under load two replicas always differ. Comparing them took 4% at the source,
  and 3% went on the repair loop. A busy node now compares itself with a seat that was level every 10 s, not every 5
  (`node/copying.go`).

### What says that the processor is behind

Admission had pinged the other replicas, and taken the quickest echo for the queue. That needed an estimate of the
distance, which had to be revised when links grew slower. A throwaway build logged the other candidates five times a
second.

| signal | in an overload | verdict |
|---|---|---|
| the Go runtime's scheduling latency | 0.2 to 1.7 ms while the Go client's calls waited 400 | The queue is in batches, not in goroutines. |
| how late a timer fires | 0 to 17 ms, in the same run | The kernel favours a thread that has slept. |
| the threads' wait for a core (`schedstat`) | as high as in the closed loop | It says "full", not "behind", and only on Linux. |
| the wait of answered calls, as in CoDel | grows, half as fast as the queue | So it does on slow disks, where refusing cures nothing. |
| **strain: how long a flush computes, leaving out its sync** | 100 to 300 ms; up to 60 in the closed loop | Kept. At the peak on disks of 450 ms it is mostly 5 to 40. |

A flush takes all that has piled up, whichever node admitted it, so strain needs no baseline (`node/host/strain.go`).
The door (`node/admission/line.go`) begins to shed when 512 calls are in flight, Little's law says that they will wait
300 ms, and strain is a quarter of that. The Go client's calls have a line of their own, with half of those times: it
keeps what is refused, and so its backlog never causes a `429` for anyone else.

### What failed on the way

- *Refusing only while strain is high,* with no limit to remember. Long and short flushes alternate, and each short one
  let in hundreds of calls: 13 to 59% over HTTP, on the machine of the table below. The limit now moves by steps.
- *One high reading.* With three disks at 450 ms, one flush on a two-core machine computed for 105 ms, and six requests
  were refused. Callers that cannot wait are now refused only if the mean of the last few tenths of a second is high
  too. That makes shedding begin later.
- *A node's own strain is enough* (`87d3ed6`). It is not if the others are weaker: two idle nodes let in 9,000 and
  10,000 calls for three that were full. With three nodes on one core and the load sent to the other two, goodput was 55
  and 65%, where the pings had kept 87 and 90%. A strained node now tells its neighbours (`node/host/strain.go`): 69, 89 and
  97%, against 52, 93 and 130%.
- *Letting one connection at a time submit,* to leave the other threads to the decisions: 12 to 40%, against 58 to 80%.
  Requests then grew old unread.
- *One or two threads in place of four:* 11 to 74%, and 48 to 71%. No better.

### Shares of capacity, old and new

On a machine of six cores, in turn, on `87d3ed6` less its rule about hiccups:

| | Go client | HTTP |
|---|---|---|
| before | 82, 78, 95, 83% | 4, 22, 10, 27% |
| after | 123, 107, 118, 113% | 70, 54, 64, 39% |

More than 100% has two causes. Longer queues make larger batches than 1,024 callers do; and calls that wait at the end
are answered in a seventh second, which can add a sixth.

**That machine flattered the gain over HTTP.** These are all the later runs, on a large machine that was doing other
work, with `d0cc3f8` and `6a7f34e` in turn:

| | `d0cc3f8` | `6a7f34e` |
|---|---|---|
| HTTP, on a new cluster | 46, 41, 35, 45, 54, 44, 61, 63, 61% | 92, 98, 2, 50, 2, 33, 50, 41, 37% |
| HTTP, after 15 s of closed loop | 74, 59, 73% | 35, 102, 104% |
| the same at a fixed 29,000 a second, in thousands | 13.5, 12.7, 13.8, 8.6, 8.0 | 8.0, 10.1, 8.6, 9.9, 4.0 |
| the same, with every core of the machine busy | 101, 102%, and one that never ended | 53, 68, 93% |
| and then for 20 s | 68, 112, 133% | |
| Go client, on a new cluster | 111, 129, 101% | 69, 91, 101% |
| Go client, after 15 s | 132, 122, 95% | 121, 88, 114% |
| the same, with every core busy | 134, 164, 136% | 119, 97, 124% |

Capacity is three seconds' luck, and the best shares of the old code came when it was measured low, so that less was
offered. The new code has the better worst case and the old the better best. We did not find out why one run printed
nothing in 70 s; 25 starts in a row straight afterwards each took under two seconds.

What had been won was kept. `verdict chaos slow-disks`, `three-return`, `deaf` and `far-outage`, the last with both
clients, were clean before and after. On five two-core machines under the audit's load, flushes of 450 ms on five disks
and then on three broke no promise at 3,000 and 3,600 decisions a second, nor with a busy loop beside three of the
nodes. In that last trial the old code left three requests unanswered. With all five disks held to 20 operations a
second for 90 s of the peak, nothing was refused, and the longest wait was 1.2 s. A first try at that started the nodes
on such disks, where a new store takes 10 s to open, so both builds failed it before they had formed.

**Why HTTP stays under 90%.** A refusal costs a read and a write, about a tenth of a decision, so the most that could be
kept is near 90% before anything else. And the first second of an overload looks like a burst, or like disks that have
just grown slow. By the time that it is known to be neither, more is in flight than can be answered in a second, and
those callers hang up. Shedding sooner would mend that, but then promise 4 would hang on one hiccup. The promise comes
first. The rules are fewer by the pings and the estimate of distance, and more by the second line and the neighbours'
word. They are no shorter.

Over a real network it is worse. Five one-core nodes were offered twice their capacity from three machines, before and
after the change, and the one whose figures were read got 3 to 6% either way. That generator was itself a second late,
so the trial shows only that thousands of new connections a second cost both ends more than the calls do.

### Two tests were loosened

The old door kept 100 ms of queueing once it shed, and this one keeps 300. Two limits in `admission_test.go` rose with
it, from about 200 ms to 450 and 600. Against the old limits `TestAtTwiceCapacityHalfIsShedAndTheRestIsPrompt` and
`TestASlowClusterShedsNoClosedLoopButIsPromptOnceItSheds` fail, with waits of 338 and 337 ms. So calls that are let in
during an overload wait longer than they did. A lower `maxWait` would shed sooner after an outage too, and has not been
measured against promise 4. Two other limits had been loosened without need, and are restored.

## The fourth: shedding sooner

[At twice capacity](#the-third-shedding-by-processor-delay) plain HTTP kept about half of its goodput, and calls that were let in waited
300 ms. Three numbers in the door's simulated tests had been eased to fit: two limits on the wait, and a closed loop of
1,000 calls that had become one of 500. **The tests are as they were. In plain text the median goodput rose from 63 to
90%, so half of the runs meet the aim. With TLS an overload is no better than it was.**

Five nodes shared two cores, and the load had six others, on a machine that was busy with other work. Capacity is
`verdict bench flat-out` for 3 s, and the overload is `no-racers --rate R --timeout 1s` for 6 s. The generator was the
same throughout, and at most 10 ms late at p99 over plain HTTP. Only runs that were made in turn can be compared.

### The first fifth of a second

In percent of the two cores, from `perf`:

| | closed loop | first half second | after the first time-outs | once it has settled |
|---|---|---|---|---|
| flushes, and messages from peers | 75 | 31 | 15 | 63 |
| accepting connections, and growing their stacks | under 2 | 27 | 24 | 3 |
| reading requests, and refusing them | 11 | 27 | 34 | 23 |

A throwaway build logged the door every 50 ms. A node had 1,545 calls in flight when strain first read high, and 2,195
when its mean did, 200 ms later. Those were answered after up to 0.8 s. At some node the wait reached a second, the
callers hung up, the generator closed its idle connections too, and dialling took the next two seconds. So the loss was
all in the beginning, and a fifth of a second decided it.

| tried | goodput |
|---|---|
| the old beginning, and a wait of 160 ms after it | 34, 51% |
| that, and a call is refused after all once it is 600 ms old (`2ff6cc1`) | 59, 65% |
| shed at 400 calls, whatever the strain, to see what is possible | 77, 111, 96% |
| shed on one reading of strain | 82, 80, 74% |
| **on one reading, once the line has grown by 256 more** | 88, 100, 85% |
| the same at half of the strain | 110, 96, 95% |

Refusing old calls kept their callers from hanging up, but their work had been done. Half of the strain is 37 ms, which
slow disks reach with no overload, so we left that gain to promise 4.

### What was kept

- **A line must grow** (`4769bd9`). One reading of strain sets a limit 256 calls above the line, and the limit lapses
  with the strain. A hiccup never gets there, and nor does a closed loop.
- **Once it sheds, the door aims at 150 ms** more than its best wait. A burst may still wait 300, and so may the backlog
  in the 5 s after an outage. Without the best wait in it, simulated slow disks lost a fifth of their answers.
- **Strain does not count for 250 ms after a pause of the process** (`185cede`). With eight stalls of 0.3 to 1.4 s at
  the peak, the first rule alone had refused 4,316 requests, where the old door refused 2,087. With this one it refused
  3, 0 and 0, against 2,592, 498 and 17.

| | `241a7a3` | `185cede` |
|---|---|---|
| plain HTTP at twice capacity | 55, 71, 39, 80, 48% | 75, 84, 96, 94, 88% |
| mean and longest wait of admitted calls at one node, from second 6 to 11 of a longer run (after: `0981198`) | 299, 807 ms | 159, 454 ms |
| the Go client at twice capacity | 111, 116, 140% | 117, 120, 119% |
| three nodes on one core, and the load at the other two | 23, 90% | 86, 89% |
| four times capacity, with the generator a second late | 2, 3% | 6, 4% |

What is still lost is the refusals. They take a tenth of the cores, most of it in the kernel's write.

The two doors then ran `verdict chaos` side by side, on four cores each: `slow-disks` with both clients, `deaf`,
`far-outage`, `split`, and `three-return` and `some-groups-down` through the Go client. Neither broke a promise or said
`429` once. The longest waits over HTTP, old and new, were 1,079 and 1,107 ms on slow disks, 1,084 and 1,208 in `deaf`,
and 1,168 and 1,128 in `far-outage`. With `--tls`, four cores were too few for either, so those runs show nothing.

### With TLS it was a step back

All of that was measured in plain text. With TLS, 13,200 proposals a second is about what these nodes can serve once the
pools have their connections. We offered that for 12 s to callers that wait 3 s, and then 5,500.

| | served, of 11,000 a second | runs that recovered within a second or two |
|---|---|---|
| `241a7a3` | 87, 75, 82, 97% | 4 of 4 |
| the rules above (`185cede`) | 18, 25, 20% | 0 of 3; its parent's door 2 of 3 |
| and [a floor of 1,024 calls](handshake-storms.md#the-collapse) (`0981198`) | 26, 29, 59, 47% | 0 of 4 |
| the old beginning, with that floor | 27, 27, 18% | 0 of 3 |
| with a floor of 512 | 56, 46, 35% | 2 of 3 |
| with a floor of 128 | 84, 87, 77% | 3 of 3 |

**A line cannot grow faster than handshakes give it connections.** The overload waited in the port, the door saw 600
slow calls, and it never shed. The old door did, which made answers quick, so the pools had enough and stopped dialling.
The high floor prevents that cure too. But it is what ends the collapse when a frozen majority wakes, and promise 4
covers that case.

So the door has three *stances* (`admission/stance.go`, `fe4c2cb`). With TLS it has the new beginning and the high floor
for 10 s after a start, a pause or an outage, and the old beginning and floor otherwise.

That undid the step back, and no more. In later runs in turn, on a machine that had grown busier, it recovered in four
of eight, `241a7a3` in three of six, and `0981198` in none of four. In plain text it kept 92, 85 and 92%, against 67, 76
and 60% for `241a7a3`.

On eight cores `three-return --tls` and `some-groups-down --tls` were clean, once each. **`slow-disks --tls` was not,
with any door:** 10,977 and 3,424 breaches with the old one, 4,868 and 2,829 on `0981198`, and 20,475, 843 and 6,499 on
`fe4c2cb`. Only the first of those three runs had any `429`. We suppose that pools dial for the sudden wait, and did not
trace it.

At twice capacity with TLS and a time-out of 1 s, `241a7a3`, `185cede` and `0981198` kept 4, 10 and 1%, and none had
recovered after 6 s at half of capacity. The generator was up to 1.3 s late, busy with its own handshakes.

We had wanted fewer rules, and there are more. One signal for both queues, the door's and the port's, might replace the
stances. That was not tried.

### The first seconds after a start

[Two runs](store-speed.md#the-filter-is-stored) had a worse p99 in seconds 1 to 5 after a start than `6a7f34e` had. We
repeated the scene on one machine: three of five start on 2.5 million records, with TLS, 2.5 s after the audit's load
has begun.

**That figure is the moment at which the Go client's backlog ends.** Its calls wait in order, so one that begins at 1 s
waits until that moment, and a hundredth of the window is 40 ms. As a rule the p99 from second 2 on was 8 to 17 ms for
both builds.

| p99 of seconds 1 to 5, ms | `6a7f34e` | `185cede` | and without easing in |
|---|---|---|---|
| the recorder on four cores | 702, 311, 156, 146 | 1,314, 9, 9, 10 | 157, 9, 8, 9 |
| on three, which is barely enough | 238, 128, 65 | 368, 1,784, 153 | |

So it moves by a second with the machine's speed, and neither build is always ahead. [Easing
in](coming-back.md#the-crowd) holds the backlog up by up to a quarter of a second on a quiet machine, and longer on a
busy one. That is its purpose, and it stays. In a further series on three cores, with the machine heavily loaded, two of
three starts with it had settled by second 2, and none of three without. Nor had any of three with it and the older
recorder and client.

## Wrong guesses

- *One fixed limit suits slow disks and a saturated processor alike.* They need limits that are four times apart.
- *A node must tell slow from overloaded, and refuse early.* A late refusal needs no such judgement.
- *The shortest wait ever seen is a fair baseline.* Links that grew slower then passed for overload, for as long as they
  stayed slow.
- *One time-out cutting the bound is why the long fault runs had refusals.* The cause lay in a change of members.
- *Rival rounds are what an overload wastes.* They were the smallest part.
- *A node's own strain is enough.* It is not if the others are weaker.
- *A refusal must be made cheaper.* The settled state was within a tenth of capacity already.
- *What holds in plain text holds with TLS.* We measured that only after the change had landed.
