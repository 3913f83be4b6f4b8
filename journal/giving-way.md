# Giving way

Four problems had one shape: a node knew that it was at fault, or that it was not, and the others had to guess with timers.

## One-way cuts

One simulated run in 400 with one-way cuts broke promise 4, and [three patches](an-overload-ends-with-its-cause.md#hedges-that-came-too-slowly) had only moved the failure to other seeds.
A count of failures says little at that rate. So `simulate` now prints the distribution of each seed's longest wait for an answer that was owed, and the requests behind the ten longest.

We traced eight of those, and nearly all told one story. Two replicas had just lost their majority. They knew within 200 ms that their echoes were late, but held their calls until the links counted as down, after a second or more.
A caller spent 500 ms on each, since its own links to them were sound. Their rounds then kept a sound replica waiting, or preempted it.

**Now a replica whose majority has not echoed for 250 ms gives way** (`host/cutoff.go`). A plain refusal would have been simpler, but a stall of half a second on all links would then fail every call. So the replica keeps the request, and its refusal is not final.

| each row changes the one above | seeds | median, ms | p90 | p99 | longest |
|---|--:|--:|--:|--:|--:|
| with the three patches | 600 | 1,085 | 1,408 | 1,619 | 1,841 |
| a replica that is cut off gives way | 600 | 698 | 994 | 1,167 | 1,291 |
| without the Go client's two patches | 600 | 706 | 1,005 | 1,209 | 1,339 |
| tried, and not kept: a look every 60 ms while a majority is late | 600 | 689 | 918 | 1,076 | 1,201 |
| in its place, such a replica keeps no line | 400 | 708 | 960 | 1,097 | 1,179 |
| no timed repeats (below) | 300 | 705 | 968 | 1,174 | 1,250 |

The third patch stays: a call asks a second replica after 500 ms, however slow the disks seem. We did not test it alone. The line was found by a test with more load than the simulator has: calls beyond the window waited 850 ms, and were then told that the node was overloaded.
In the ordinary draw, 4,000 seeds had a p99 under 0.5 s, and the three longest were 1.50, 1.21 and 1.10 s. Those were not traced.

## Nothing is sent again

A round was repeated after 500 ms, in case a seat had ignored it, with exceptions for queues, slow disks and late links. We expected that removing the repeat would need a notice for every way in which a seat can drop a request. First we just switched it off.
In 500 ordinary seeds the p99 was 399 ms, where 800 had given 395. A seat that votes again is already asked at once, and any other loss is covered by the call, which goes to another replica.

So the repeat and its exceptions are gone. Two things took their place. A round that a higher ballot or a decision overtakes is always told so, where that was done only beside a shunned node. And a round that has outlived its first request, after 3.7 s, is repeated for the later ones, so that no slot can be stuck for ever.

- *A mark need not count as overtaking.* Without marks, a lossy minority held up the majority's calls in 16 runs of 40, and with them in none.
- *Giving way replaces `standsBack`,* which was made for the same cuts. Without it their p99 was 1,180 ms against 1,139. But with failing links on slow disks, two replicas whose connections kept breaking then preempted each other for 5.7 s. It stays. That draw still fails in 2 seeds of 300.

**A link to a slow minority still drops,** and we see no design in which it does not. A sender that keeps all for a slow peer needs memory without bound, and one that waits for it makes the majority wait. To skip that peer when the message is made is the same drop, a step earlier.
Its cost is bounded by 8 MiB for each link, and a second for a large message. Nothing that is dropped there is sent again, except by repair.

## Links that all stall

With one segment in a hundred held up on every link, echoes are late as in an overload, and the windows closed. Five nodes were offered 3,000 calls a second for 4 s, on the simulated clock. Some stalls there take 1.4 s and break their connection, so every design loses calls.

| | runs | shed | failed |
|---|--:|--:|--:|
| 0.3.0 | 4 | 0 | 6 to 20% |
| windows that follow every delay | 1 | 47% | 4% |
| windows that follow none, as a bound | 4 | 0 | 11 to 26% |
| a delay is left out if both nodes say that they are idle | 4 | 4 to 26% | 6 to 25% |
| it is left out unless one says that it is busy | 4 | 0 to 1% | 11 to 31% |
| and a stall is known by its silence | 3 | 0 | 6 to 13% |

The notices of the fourth design stalled with the links, and lapsed. The fifth took two late probes as the sign of a stall. Small values that fill a slow link cause those too, and its windows then stayed open: 47% of the calls failed in an existing test.
What only a lost packet causes is a *silence*: the sender's stamps go on, and nothing arrives for 175 ms. A full link keeps delivering, and a frozen node sends nothing. So the last design left a delay out only after two such silences on one link, and while neither node nor the link was busy.

The fifth design also failed 46 of 64 simulated overloads, because a simulated node did not know how much of its core it had used. It now does, as a real one does. The rule rested on that knowledge. On real processes that shared one core, the backlog of a freeze of 4 s was cleared 4.2 s after the thaw, in one run of the fifth design.

**The rule was removed again; it is in `b631acee`.** A slow link falls silent too, as it fills. In 3 runs of 150 that passed for loss, the windows stayed open, and a fifth of the calls failed where they should have been shed.
Demanding four silences cured that, in 250 runs, but was then too slow for real stalls in a third of the runs. We found no sign that tells the two apart reliably, so windows follow every delay, and this is a known issue.
The test's links are harsher than TCP, which repeats most losses of dense traffic within a round trip. We did not try real packet loss.

## Machines that keep pausing

On fifteen virtual machines, four lost half of their cores to other guests, in pauses of 50 to 200 ms. They still served hundreds of proposals a second, and set the p99. There were three causes.

- A node judged itself by the median of seven naps, and a long pause makes only one nap late. It now also keeps a fading sum of its pauses, and compares that with its peers'.
- It came back after a second, and each return costs every client of a crowd a slow call. It now stays aside until 8 s after its last pause.
- The Go client cleared all suspects once three of five were, also those that had stepped aside. A node says that only once, so it then got calls for good.

A client also probed a node that was aside with reads that take a majority. It now only pings it, and the answer to a ping tells it of the return.

In a copy of that scene, two of five nodes are stopped for 50 to 200 ms about every 0.6 s, under 1,000 Go clients and 2,000 slots a second. From the fourth second of the pauses on, each second's p99 was 14 to 38 ms before these changes, and 5 to 8 after. Healthy it is 4 to 10.
That is one run each, on four cores of a shared machine. The changes were not measured one by one, and not yet on the fifteen machines.

On a quiet machine of 32 cores, with 4,000 slots a second and a core for each node, both builds then ran in turn three times. The second also has other changes of the same hours, such as [a node's rounds](a-node-works-in-rounds.md).

| each second's p99, ms | before | after |
|---|---|---|
| healthy | 3 to 5 | 6 to 7 |
| the first two seconds of pauses | 17 to 21 | 27 to 39 |
| from the seventh on | 9 to 15 | 6 to 8 |

So the pauses now cost nothing once the nodes have stepped aside. But the healthy p99 of this crowd has doubled, and so has that of the first seconds. We did not find out which change did that.

## Two goals that are still missed

These ran beside each other in the same turns, through the Go client with mutual TLS. The script is on the branch `trial/links-measure`. Nothing was changed for either goal.

| p99, ms, in three runs | healthy | worst second before | worst second after |
|---|---|---|---|
| the sound set at a thaw; the benchmark has 2 cores | 6 to 19 | 317; 215; 332 | 279; 200; 367 |
| the same; it has 6 | 4 to 24 | 47; 45; 46 | 28; 28; 75 |
| two of five nodes return after 8 s | 2 to 5 | 106; 17; 13 | 14; 11; 11 |
| they return after 1 s | 2 to 5 | 62; 11; 11 | 15; 10; 12 |

**Most of the sound set's delay is the benchmark's own.** With two cores it was itself late by 73 to 194 ms at its p99, and with six by 1 to 7. What is left is about four times the healthy p99, for two seconds. The callers of both sets still share one process there, and we did not separate them.

**A return costs the same whether there is much to copy or little,** so copying sets only how long it lasts: two seconds in place of one. We had blamed the copying. What every start does is the likelier cause: it renews its incarnation in each group, and the others' messages wait for that flush. That was not measured by itself. The first run of the earlier build was disturbed.
