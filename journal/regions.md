# One round trip across regions

## The problem

A hash picks each slot's home, and a call goes there first. With two nodes in region A, two in B and one in C, and round
trips of 30 ms (A-B), 60 (B-C) and 80 (A-C), two calls in five from A find their home next door. Two go to B and take
60 ms, and one goes to C and takes 140. `verdict bench regions --deployed --no-homes` gave a p50 of 70 ms and a p99 of 159,
where the nearest majority is 30 ms away. The aim was a p99 of 1.25 times that, 37.5 ms.

## Three designs

**Home rules** (`108686e`, shipped). The operator says from which zone a prefix is decided.

**Both phases from nearby** (`069ca41`). No rule and no change to the protocol: a proposal goes to the first replica of the
caller's own region, in the slot's order. That one skips phase one only if it happens to be the home.

**A fast round from nearby** (`918c236`). The same replica sends its proposal to all in a fast round, and needs four of
five. Rivals of one region meet at that replica, so only two regions can collide. The higher of two ballots starts a
classic round the moment that it sees the other. Both are removed by `b2aa78f`.

`verdict bench regions --deployed --duration 8s`, and `regions-rivals`, in turn on an idle machine: mutual TLS, one core
a node, stock HTTP/2. A proposal's p99 in ms, every run shown, with the median wait in brackets.

| | rivals from one region | rivals from two regions | ballots a slot, with two | needs |
|---|---|---|---|---|
| home rules | **39.6, 41.2, 40.4** (34) | **51, 52, 53** (34) | 1.00 | a rule |
| both phases from nearby | 72, 74, 75 (65) | 86, 88, 85 (65) | 1.08 | nothing |
| a fast round from nearby | 40.8, 43.0, 47.6 (34) | 103, 103, 103 (37) | 1.15 | a new proof |

## The choice

Rules are level with the fast round where it is at its best, and much quicker in the tail when regions compete.

The fast round does win one real case: callers in two regions share a prefix, but seldom a slot. It gives both 30 ms, and
a rule gives one of them 60. It was not shipped for that, because **it is unsafe once a disk is lost**. Phase one counts
fast votes, so a replica that catches up can neither copy them nor leave them out ([one-flush.md](one-flush.md)). It also
needs all four nodes of A and B, so that any slow disk there is in every call.

Both phases from nearby halves the tail for a cluster with no rule, in two lines. But the one rule `=A` gives A 30 ms and B
60, which is as good or better for both, and without duels. And by arithmetic it makes C slower than with no change (120 ms
against a measured median of 103), so it would need a model of costs to choose between the ways.

Two more were only thought through. *One fixed fast quorum of three* makes recovery as simple as classic Paxos, since any
vote of its members may be taken; but then those three disks are in every call. *A home that follows the callers* would
have to guess prefixes from names. It could be a program that runs `verdict home set`, and needs nothing more of the protocol.

## Making a change of home safe

The home skips phase one, so two replicas that both believe that they are the home could get two values chosen. The three
rules that prevent it are in `internal/core/replica/home.go`. They make a change of homes one more phase one for all
slots, as a restart already was.

- *Fencing the old home's replies,* as is done for a replica that lost its disk, was the first idea. It does not fit: that
  fence strikes the votes of a replica that has forgotten them, and here nobody has forgotten anything. An acceptor's
  promise is the plain tool. Only pulls and pages carry it, so the messages of a decision did not grow.
- *Naming an assignment by the map's version* was not enough. Two hand-edited copies of a cluster file both have version 0.
  The id also holds a digest of the rules and zones.
- *A founder that starts late* took itself for caught up, as all founders do. If the rules had changed meanwhile, it would
  have used the new id without copying. Found on paper, while writing the proof into the comment.

The checker drives a change of homes with crashes, lost disks and moves (`--rehome`), the simulation draws such changes,
and both find the bugs that are planted in these rules ([planted bugs](../internal/lab/plant/bugs/README.md)).

## Against the aim

On an idle machine at `b5de5c7`, the Go client's p99 was 34.6, 34.3 and 34.2 ms, which meets the 37.5. Stock HTTP/2 had 43.6,
39.1 and 39.4, which does not. Its median is 33. The rest is the tail that a node of one core has at any distance
([one try at it](runtime-settings.md#four-times-the-room-on-one-core)).

### Where the slowest hundredth goes

We switched off one suspect at a time, in `verdict bench regions --deployed` at `08e36e2`, on a machine that ran nothing else.
Each cell is the proposals' p99 in ms, for three runs. Each change in the first table is on top of the row above it, except the last.

| 8 s, one cluster | |
|---|---|
| as it was | 43.1, 41.6, 40.5 |
| the rig's links timed by `timerfd` (their lateness at p99 fell from 1.2 ms to 0.6) | 41.9, 42.1, 40.1 |
| 512 MiB of ballast in the load generator | 42.9, 40.8, 49.1 |
| **the nodes' garbage collector off** | **41.8, 38.0, 38.5** |
| the collector on, and no batching gap (the median fell by 0.7 ms, for 11% more processor time) | 41.5, 42.8, 45.9 |

| 10 s, three clusters at once, data in memory | |
|---|---|
| as it was | 44.6, 40.4, 39.7 |
| a scheduler's slice of 0.3 ms | 40.3, 39.6, 41.4 |
| `SCHED_NORMAL` in place of `SCHED_BATCH` | 41.5, 40.1, 41.8 |
| `GOMAXPROCS=2` | 41.1, 40.7, 41.9 |
| `GOMAXPROCS=1` | 53.2, 46.9, 52.2 |

Only the collector stood out, and none of the other changes was kept. An execution trace of one node agreed. In five seconds the only
long pauses were one collection (21 ms of marking and 10 of sweeping, on the node's only core) and one memtable's flush
(2 to 7 ms at a stretch). That is 0.6% of the time, but a call meets it up to four times: going in and out of the node that was asked, and of
the home. The Go client goes straight to the home, and makes less garbage there. So the cure had nothing to do with regions: it was
[fewer pointers and less garbage](runtime-settings.md).

That left 40.8, 43.4 and 50.2 ms at `09c0380`, with a bad second in every five, at the same times in each run. It was the memtable's flush, which
is [meant to pause](batching.md#a-core-for-each-node) after every 4 KiB. A trace showed 441 blocks and three pauses: 31 ms of work within 45. A table paused only if a commit had
come since its last block. So one empty millisecond ended the pauses, and then the table's two goroutines held both threads, and no commit could come to bring them back.
Now it pauses until there has been none for 20 ms (`bc309e2`). The p99 became **40.1, 37.9 and 38.3**, and flat out the Go client made 39,900 decisions a second against 40,200.
We did not measure compactions of a large store under the new pace. Quiet seconds have a p99 of 34 to 36 ms, so the aim is still missed by the collections
that remain, of 7 to 15 ms every three or four seconds.

## Callers that speak only HTTP/1.1

Two scenes fail with `--tls --pin`, and every late call in them waited for a new connection. Callers try the next node after a dead one, so one node of one core
gets three fifths of them at once. At these distances each call holds its connection for 120 to 250 ms.

**`regions-power-loss`.** Node 4 needs about 1,500 new connections. They were first paced at 50 a second because its core was full (about 1,400 calls late), and then,
without that rule, accepted eight for each pass through the run queue, or 950 a second (1,672 late, and two more runs failed). Sixteen passed once, but
`surge --http 1.1` then had a p99 of 2.0 and 1.4 s against 0.9. Letting handshakes pass established connections failed twice. So the number now grows from 8 to 32 with the
storm detector's margin (`60f5e72`), with which the surge had 1.4 and 1.1 s against 1.6. That makes it marginal, not sound. Of four whole runs one passed, two had 481
and 375 late, and one had a storm on all nodes at the region's return, while other work loaded the disk. Two more, stopped after the loss, had all connections made in 1.2 s and none late.

**`far-outage`** had 2,237 calls late and none of those owed; over HTTP/2 it passes. The restarted node gets 5,500 calls a second and has no connections. The calls take three quarters of its core, and a handshake costs as much as
two of them. Each call that it delays dials too, so there were 4,800 handshakes where 1,200 would do, and the last came after 3 s. Accepting 32 at a time changed nothing.
It needs cheaper handshakes or a second core.

## When a region is cut off

A region that loses power resets its connections on one machine, and callers move at once. One that is cut off is silent. With
`regions-cut-off --deployed --go-client`, callers in B waited 0.93 to 1.18 s in seven runs, where a second is allowed. Over HTTP/2 it
was 0.6 s. A log of the client's hedges showed two delays.

- **The first hedge was often not sent.** A hedge avoids a replica that is itself stalled, and B's nodes were: reads waited there for the rounds that A
  had left half done. The next try came a whole hedge delay later, which is three usual calls, or 190 to 350 ms at these distances.
- **A hedge that was sent took up to 280 ms, not 125,** and so did not convict the lost node. The replica would not take over from a rival that it did not
  suspect, and it sent its first probe only when somebody asked about that rival.

| the longest wait in ms, three runs | callers in B | in C |
|---|---|---|
| before (two runs) | 926, 999 | 584, 559 |
| a waiting read does not make a replica stalled (two runs) | 846, 785 | 918, 933 |
| that, and any frame carries an overdue probe | 463, 463, 458 | 837, 701, 849 |
| those, and a hedge after each usual call | 488, 449, 445 | 686, 617, 668 |
| **only the last two** (`559570a`) | **645, 644, 647** | **510, 504, 502** |

The rule about reads sent C's hedges to its own node, which is the slowest to suspect A, being the farthest. It only moved the worst case, so it was dropped.

## Moving a home out of a lost region

In the sixth audit `verdict home set` took 20 to 29 s with a region lost. It asked its endpoints in turn, and gave each silent one the
whole of `--timeout`. Six other commands first asked all endpoints which was ready, but each had to remember to. Now every request of an
operator does (`86b2812`), and it speaks HTTP/2, so that it does not queue behind a storm of HTTP/1.1 handshakes. With region A frozen and cut
off at the peak, the command took 10.6 s before and 0.4 s after, and B's callers needed one round trip again within a second of it. The rest of the audit's 20 s did not
recur on one machine. That cluster was overloaded too.

## On separate machines

[The last section](#the-published-figures) has the table. Before there were rules (`9d2984a`, over HTTPS), callers in A, B and C
had a p50 of 72, 70 and 103 ms, and a p99 of 205 to 290, 260 to 483 and 173 to 320. At `8ea9411` the Go client's p99 was 37 to 43 ms in A and B,
and HTTP/2's 48 to 83. These machines pass every packet through a tunnel, and a stock HTTP/2 client sends several for each
call, where the Go client sends one for many ([batching](../docs/architecture.md#answering-in-time)).

## Wrong guesses

- *"The tail is the rig's: its links share a process with the load."* They were late by 0.04 ms at the median, and making them exact changed nothing.
- *"A fast round needs four of five, so it must reach farther than a majority."* In a layout of 2 + 2 + 1 the fourth replica
  is as near as the third.
- *"etcd with its leader in A will answer A in one round trip."* Its median was 97 to 147 ms. On two cores with TLS, at
  this rate, the leader is the bottleneck before distance is.
- *"With rivals from two regions the far one pays 60 ms, so that is the p99."* It was 52, which flatters the rules a
  little. In that scene every slot has a proposer in its own region, whose round is under way while the far rival travels.
  A far caller that is alone waits 62 ms at the median, and about 70 at p99 (the healthy seconds of `regions-cut-off`).

## The commits behind the published figures

The p99 on one machine is of `48d326d`, and the reads and the loss of a region are of `bc309e2`. The separate machines ran `8ea9411`.
On one machine HTTP/2's tail was shortened after that, and those runs were not repeated.

At `c341ec9d`, in runs of 11 s on a machine with a load average near 200, the p99 was 37.1, 34.8 and 35.6 ms through the Go client, and 35.9, 35.4 and 42.3 over HTTP/2.

## The published figures

Two nodes are in region A, two in B and one in C, with round trips of 30 ms (A-B), 60 (B-C) and 80 (A-C). The nearest
majority is thus 30 ms from A and B, and 60 from C. Callers in each region use a prefix of their own, with mutual TLS, at
3,000 decisions a second in all. `verdict bench regions --deployed` plays this on one machine, with one core a
node. The figures here are of [earlier builds](regions.md#the-commits-behind-the-published-figures), and in ms.

| three runs each | p50 | p99 | ballots a slot |
|---|---|---|---|
| through the Go client (`--go-client --duration 15s`) | 32.2, 31.7, 32.0 | **35.7, 34.1, 34.4** | 1.00 |
| over HTTP/2 | 32.9, 32.8, 32.9 | **40.1, 37.9, 38.3** | 1.00 |

The aim is a p99 of 37.5, which is 1.25 round trips. The Go client meets it, and HTTP/2 does not quite. Reads of earlier slots had a median
of 0.5 ms over HTTP/2, and "undecided" one of 31.6 (one run each).

On separate machines of two cores, a proposal waited this long, in ms. Each cell is the p50, and the least and
greatest p99 of three runs.

| callers in | A | B | C |
|---|---|---|---|
| **with rules, through the Go client** | 33, **39 to 42** | 33, **37 to 43** | 66, **84 to 88** |
| **with rules, over HTTP/2** | 39, **70 to 83** | 37, **48 to 65** | 69, **78 to 92** |
| etcd 3.7 with its leader moved to A | 103, 376 to 2,490 | 118, 214 to 290 | 159, 224 to 297 |

A slot took 1.00 ballots. etcd's leader is short of processor time on such a machine, so its row shows more than distance.

`verdict bench regions-cut-off --deployed --duration 26s` and `regions-power-loss` lose region A for 9 s, while callers in B and C make
3,000 decisions a second on its prefix. Two round trips are then 120 ms for both. One run each, in ms; no answer was wrong or missing.

| | longest wait, B and C | each second's p50, from the second on | B's p50 before, and 2 s after the return |
|---|---|---|---|
| cut off, Go client | 651, 503 | 124 to 126 | 62, 62 |
| cut off, HTTP/2 | 457, 637 | 128 to 138 | 66 to 70, 66 |
| without power, Go client | 415, 337 | 125 to 133 | 61 to 67, 62 |
| without power, HTTP/2 | 307, 470 | 126 to 132 | 63, 63 |

On the separate machines, after a loss of power, the longest wait was 0.7 s and the p50 126 to 134 ms. With the region frozen and cut off,
`verdict home set` took 0.4 s under that load.
