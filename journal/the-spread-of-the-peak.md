# The spread of the peak, the tail at 30,000, and four cores

[Runs](runs.md#against-postgresql) left four questions. Verdict's peak varied from 106 to 179 thousand a second, it seemed to have fallen by an eighth with stand-ins,
its p99 at 30,000 a second was no better than PostgreSQL's, and four cores gave only 2.1 times as much as one.

Unless a section says otherwise, the figures are from `compare` in `bench/`, with runs of 3 to 5 s, on a virtual machine of 32 cores (AMD EPYC) with nothing else on it.
Its speed still drifts: one build made 202 and 107 thousand a second within two minutes, while the host kept the cores waiting. So compare figures of one turn.

## The spread and the fall had one cause

A profile flat out showed 13% of the time in single messages, though every name was new and went to its home. The metrics showed why: nodes were [stepping aside](stand-ins.md#when).
A node took itself for slow if it woke 4 ms late and a majority did not. In a closed loop the callers pile up at whichever node is busiest, so that was true of each node in turn.
Its slots then took two phases at other replicas, and made those late too.

A nap now counts only if the node had less than three quarters of its cores meanwhile. The first row below is the old rule, and the second is a switch that turned stepping aside off.

| thousand a second, and the share of slots that were in no run | turn 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| before | 84, 8.1% | 99, 14% | 107, 15% | 153, 4.4% | 155, 4.5% | 142, 6.1% |
| no node steps aside | 135, 1.0% | 180, 0.6% | 164, 0.6% | 150, 1.2% | 172, 1.0% | 152, 1.0% |
| and the client does not hedge | 166, 0% | 165 | 159 | 138 | 191 | 166 |

So the median rose from 125 to 158. The price is that a node which is full of its own work stays, even if the others are idle. It would shed only its work as a home,
and would take that back a second later. Counting a nearly full node as strained was the other design. It was not built, since at 10,000 a second every node fills its core with small batches, and none could then step aside.

The last 1% is the client's. A checkpoint that is behind only yields, and Go then does not look at its sockets. The node was silent for 20 to 40 ms, and the client moved some 700 calls.

## What else was tried flat out

The profile is now flat. Receiving runs takes 18%, of which the store's look-up is a third. Proposing takes 6%, collecting and releasing flushes 4%, sockets and TLS 9%, and the store about 45%.
The store's second copy of a name and its value takes 0.6%, so it was left.

| | without | with | |
|---|---|---|---|
| huge pages for the whole heap | 166, 165, 159, 138, 191, 166 | 156, 179, 161, 153, 206, 139 | not kept |
| 1.5 ms between batches, in place of 0.4 | the same | 149, 138, 163, 184, 198, 155 | not kept |
| the client suspects no node that has answered since the hedge left | 123, 175, 174 | 163, 200, 184 | not kept: on another machine the silences were real, and still led to suspicion |
| a checkpoint sleeps until the next is nearly due | 202, 184, 185 | 193, 192, 195 | the p99 fell from 35 ms to 32; the store now paces them |
| runs and marks that arrive during a flush wait for the next, which enters each group once (`2a8e7116`) | 99, 98, 104 | 93, 94, 88 | removed |

The last line is of three nodes on a busy machine. That design saves three in four of a follower's visits to its groups. But receiving became no cheaper, and everything else became dearer,
probably because the work no longer overlaps with the sync.

Two changes were kept without a gain that these runs could show. New slots no longer wait for the outbox: that [saved 2% at most](runs.md#what-each-change-gained), and had caused a deadlock.
And a follower's note of a run takes 80 bytes in place of 224. At 30,000 a second the larger one was a ninth of a node's garbage.

## The tail at 30,000 a second

The driver wrote down when its slowest 2% of calls began and ended, while `perf` sampled the five nodes' cores on the same clock. On an Intel machine, three episodes in 5 s held 2,213 of those 2,302 calls.
**Each was the end of a checkpoint.** The manifest took a core for 5 ms, and then its sync held up the logs' for 10. All five nodes did that together, since their checkpoints differed in size but not in the least gap between them.
A collection came second, with 5 ms of marking and 8 of sweeping every few seconds.

| p99, ms | turn 1 | turn 2 |
|---|--:|--:|
| before | 5.1 | 6.3 |
| each node's gap between checkpoints differs by 330 ms | 5.0 | 4.6 |
| and the collector is off | 4.9 | 4.0 |
| or the kernel's time slice is 0.3 ms | 6.2 | 4.2 |
| or the client does not hedge | 4.8 | 5.8 |
| or batches are 1 ms apart, in place of 0.4 | 5.5 | 7.3 |
| *two later turns:* gaps that differ | 4.7 | 4.5 |
| and batches are 0.2 ms apart | 4.8 | 4.5 |
| or are never held | 5.9 | 4.7 |
| or 0.2 ms apart, with one thread | 8.5 | 5.5 |

Only the first helped, and the store now spreads its checkpoints. What remains is no rare event. The median is 2 ms there, and the cores are 90% busy with small batches, at 150 µs a decision.
On the Intel machine a third of that was system calls. A call waits for a core five times on its way.

## Four cores

The generator of `verdict bench` takes 28 µs a decision, and filled its twelve cores at 360,000 a second while the nodes' were 70% busy. So `compare` now has `--cores`. Its driver uses half of the twelve.

That gave only 2.3 times the rate of one core. To see whether the node or the machine was the limit, four separate clusters with one core a node ran side by side, on as many cores. They share no lock and no goroutine.

| thousand a second, one run each | on the disk | in memory |
|---|--:|--:|
| one core a node, alone | 179 | 195 |
| four such clusters at once, together | 365 | 517 |
| one cluster with four cores a node | 411 | 519 |

**So the machine is the limit.** Its cores are slower when all are busy, and five nodes share its disk. The goal of 3.2 times cannot be shown on it, and has not been.
An execution trace found goroutines waiting for locks for 0.36 s in each second, two thirds of it for groups. No lock or stage was changed.

## Where it stands

**Twice PostgreSQL's rate is missed, at 1.4 to 1.6 times, and so is half its p99, at 0.6 to 0.8.** Verdict is ahead of Valkey in each turn. The table compares `18dbe64f` with `d4fac3ff`, which also has
a cheaper store that spreads its checkpoints. The second was built with a renewed profile. No answer was wrong or missed.

    taskset -c 0-11 go -C bench run . compare --warm 1s --test peak --length 3s
    taskset -c 0-11 go -C bench run . compare --warm 1s --test latency --rate 30000 --length 4s

| three turns | before | now | now, with no profile | PostgreSQL at its best | Valkey, five shards |
|---|---|---|---|---|---|
| peak, thousand a second | 77, 113, 139 | 190, 207, 187 | 172, 201, 211 | 126, 131, 129 | 128, 125, 128 |
| p99 at 30,000, ms | 5.9, 5.3, 4.4 | 3.6, 3.2, 3.5 | | 5.9, 5.3, 4.5 | |

PostgreSQL has five shards in the first row, and one primary in the second. The profile gains nothing that these runs can show. A node flat out has about 300 MB in memory, as it had before.

Four other scenes of `verdict bench --go-client --deployed` ran side by side, with their data in memory. The host kept the cores waiting during the first turn.

| | before | now |
|---|---|---|
| `flat-random` with a node dead, thousand a second | 71, 108, 119 | 115, 142, 147 |
| `forty-racers`: p99, ms | 2.8, 1.9, 2.4 | 4.1, 1.8, 1.6 |
| `regions`: p99, ms | 34.7, 33.8, 33.2 | 35.6, 33.2, 32.8 |
| `switch-busy-core`: p99 while a node shares its core, ms | 10.5, 3.2, 3.3 | 7.4, 3.4, 2.8 |

A later comparison, of `bd9d50c0` on another machine, is [in the manual](../docs/comparison.md). Its peak was 1.4 to 1.5 times PostgreSQL's, but **its p99 at 30,000 was 6.8 to 10 ms, and no better than PostgreSQL's.**
[The machine made that difference.](waits-that-a-node-adds.md#the-tail-at-30000-had-not-regressed)

## Wrong guesses

- *"Stand-ins added work to the path."* Their cost was a rule that fired when it should not, and a count of slots outside runs showed that sooner than the profile.
- *"Four cores are bound by the generator."* They were, but a cheaper one gained only a seventh.
- *"Fewer visits to groups are worth 4%."* The design that had them lost 5 to 15%.
