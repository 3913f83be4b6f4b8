# Shedding load

The aim: at twice what it can serve, a cluster says 429 early, keeps 90% of its best throughput and bounded memory, and recovers within 2 s.
**All but the 90% is met.**

## How it was measured

`verdict bench` opens a connection for each request in flight, and at 55,000 a second the generator itself fell 5 s behind, with or
without shedding. So most runs used a throwaway open-loop client with 15,000 connections opened beforehand, which ignores `Retry-After`:
3,000 proposals a second, then 8 s of overload, then 3,000 again. Capacity is `verdict bench flat-out` on the same cores. The machine
was running other work, and capacity moved by a quarter from one minute to the next.

## The problem

With only a fixed bound of 32,768 calls a node, five one-core nodes (capacity 28,000) that were offered 54,000 a second decided 28,900,
11,000, 856, 301 and then **none, even four seconds after the overload had ended**. Queues grew past the deadline, and all work was for callers
who had left.

## The design (`internal/service/node/admission`)

A fixed, low bound would refuse a burst that the cluster can absorb, would cap throughput between distant replicas, and would say 429 where a lost majority
calls for 503. So the bound follows Little's law: while answers take 100 ms longer than at their best, admit as many calls as are answered
in a tolerable wait; otherwise let the bound drift up. The same run then kept 19,000-36,000 a second, and had a p99 of 21 ms from the second second after.

Runs found three mistakes in that first version (6f9d472):

1. **It remembered too long.** A burst of 10,000 was mostly shed because the burst before it had been slow. Evidence now lapses when no call comes.
2. **No answers was no evidence**, on purpose, to keep a lost majority from looking like overload. At six to eight times capacity nothing was answered, the bound opened,
   and the collapse was back. Counting time-outs while a majority is in reach was not enough: with 1,024 calls a node still admitted, the cluster
   had not recovered after 4 s at 3,000 a second. A call that times out has been tried on every replica, and such runs cost 3 to 4 ballots for each
   decision overall. With 64 calls a node, it recovers within 1 s.
3. **The floor of 1,024 calls** is there so that a closed loop of 1,024 clients is never shed, but it made admitted calls wait 350 ms. A floor of 256 gave
   the same throughput (13,600 against 13,200, medians of four) at 120 ms. The floor is now 1,024 until something is shed, and 256 while that goes on.

A fourth came from two 30-minute fault runs, in which 8 and 336 of some 7 million requests were refused at once, at an ordinary load, while members
changed. The record did not keep the status, so the cause is inferred: **one time-out was enough** to cut the bound to what is answered in 100 ms, and
between distant replicas that many are always in flight. A simulated queue shows it. Now more calls must time out than are answered.

Tried and dropped: holding a connection's next request for 100 ms after a 429. With 12,000 closed-loop clients it gave 22,000, 29,600 and 32,300 decisions a second, against 27,000,
33,700 and 21,800 without: nothing that could be told from noise.

## Where it stands

All five nodes on two cores, where capacity was 14,300-16,000 just before, and 17,700 at a quieter time:

| offered | decisions a second | their p50, p99 | 503s | p99 a second after | most resident |
|---|---|---|---|---|---|
| 34,000 | 14,200, 12,900, 12,900 | 152, 359 ms | 0 | 12-32 ms | 233 MB (190 flat out) |
| 100,000 | 350, 160 | | 15,000 | 9-12 ms | 241 MB |

So twice capacity keeps **73-88%**, depending on which capacity one believes. Other runs of earlier versions ranged from 65% to over 100%.
The rest goes on saying 429: in a profile, refusing half of the requests took about 13% of a node, most of it the kernel's write, which on loopback includes the client's
receiving. At six times capacity refusing is nearly all that a node does. Only clients that honour `Retry-After`, or a proxy in front, can mend that.

## Many connections

`go test -tags long ./test -run TenThousand -v`: 10,000 clients connect to one node and propose at once, propose again, and reconnect at once
after the node is killed. In nine such rushes all were answered rightly in 0.2-2.6 s; between none and 5,843 were first told 429, and waited a second.
A node keeps up to 4,096 descriptors back for its store and peers, and answers connections beyond that with 429.
