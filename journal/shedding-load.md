# Shedding load

> **Superseded.** This is the first design of admission. [The second](slow-is-not-overloaded.md) told a queue from slow
> disks by pings, and [the present one](twice-capacity.md) keeps only Little's law. The Go client's window was
> [replaced too](the-go-clients-backlog.md). [The comparison](../docs/comparison.md#at-twice-capacity) has today's
> figures.

The aim: at twice what it can serve, a cluster says 429 early, keeps 90% of its best throughput and bounded memory, and
recovers within 2 s. **All but the 90% is met.**

## How it was measured

`verdict bench` opens a connection for each request in flight, and at 55,000 a second the generator itself fell 5 s
behind, with or without shedding. So most runs used a throwaway open-loop client with 15,000 connections opened
beforehand, which ignores `Retry-After`: 3,000 proposals a second, then 8 s of overload, then 3,000 again. Capacity is
`verdict bench flat-out` on the same cores. The machine was running other work, and capacity moved by a quarter from one
minute to the next.

## The problem

With only a fixed bound of 32,768 calls a node, five one-core nodes (capacity 28,000) that were offered 54,000 a second
decided 28,900, 11,000, 856, 301 and then **none, even four seconds after the overload had ended**. Queues grew past the
deadline, and all work was for callers who had left.

## The design (`internal/service/node/admission`)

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

## Distance is not a queue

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

## Where it stands

All five nodes on two cores, where capacity was 14,300-16,000 just before, and 17,700 at a quieter time:

| offered | decisions a second | their p50, p99 | 503s | p99 a second after | most resident |
|---|---|---|---|---|---|
| 34,000 | 14,200, 12,900, 12,900 | 152, 359 ms | 0 | 12-32 ms | 233 MB (190 flat out) |
| 100,000 | 350, 160 | | 15,000 | 9-12 ms | 241 MB |

So twice capacity keeps **73-88%**, depending on which capacity one believes. Other runs of earlier versions ranged from
65% to over 100%. The rest goes on saying 429: in a profile, refusing half of the requests took about 13% of a node,
most of it the kernel's write, which on loopback includes the client's receiving. At six times capacity refusing is
nearly all that a node does. Only clients that honour `Retry-After`, or a proxy in front, can mend that.

## Many connections

`go test -tags long ./test -run TenThousand -v`: 10,000 clients connect to one node and propose at once, propose again,
and reconnect at once after the node is killed. In nine such rushes all were answered rightly in 0.2-2.6 s; between none
and 5,843 were first told 429, and waited a second. A node keeps up to 4,096 descriptors back for its store and peers,
and answers connections beyond that with 429.

## Wrong guesses

- *The shortest wait ever seen is a fair baseline.* Links that grew slower then passed for overload, for as long as they
  stayed slow.
- *One time-out cutting the bound is why the long fault runs had refusals.* The cause lay in a change of members.
