# Where the time goes, at the target

## The questions

These were written before the machines were taken. One machine cannot give fifty nodes four cores each, nor make a packet dear.

1. At 100,000 decisions a second over 200,000 connections, how long does each step of a proposal take, for the typical call and for the slowest 1%?
2. What is the least that these machines could need, and how do they spend their time?
3. What gives way first under more load, more data, and callers that do not know the map?
4. Does the target hold for ten minutes, and what do a frozen majority, a lost zone, a loss of power and a rolling upgrade cost?

## The method

Fifty virtual machines of four cores ran in three zones, with mutual TLS. Each of 32 more sent its share of `verdict bench switch --go-client`: 3,125 decisions a second and as many reads.
With `--connections 125` that makes 4,000 clients and 200,000 connections. The network ran through tunnels on the machines' own cores, and the disk was a loop device.

[A trial patch](where-the-time-goes-trial.diff) notes when one slot in 128 passes each step, at the sender, the home and the followers. Slots with rivals are left out.
No step compares two machines' clocks: the time on the network is a round trip less the time spent at its far end. The follower that counts is the one whose vote made the majority.

**The limit is measured too.** A bare program in the same patch does only what no design can leave out: it calls one machine of five, which answers once three have flushed 160 bytes.
It has no TLS, store or batches, and makes 300 calls a second. It ran first on the idle machines, and then beside each load.

## Before this round's last speed work

This was `ebbe6cec`, on nearly empty stores, for 30 s. No answer of 6.7 million was wrong, missed or late.

| a proposal, in ms | typical | at the 90th percentile | slowest 1% |
|---|--:|--:|--:|
| **the limit:** the bare program on the idle machines | **5.8** | 9.1 | **over 17.4** |
| the bare program beside Verdict's load | 9.0 | 27.7 | over 89 |
| **Verdict,** all senders together | **13.7** | 35.7 | **over 130** |
| Verdict, the median sender | 12.2 | | over 78 |
| *The mean of each step, for those calls* | | | |
| the sender is behind its plan | 0.4 | 1.9 | 65.1 |
| the client, and the network to the home and back | 5.0 | 16.7 | 132.5 |
| the gate, and the home's replica | 0.2 | 0.5 | 0.4 |
| the run is held for the home's next batch | 1.3 | 1.1 | 1.0 |
| the network to the follower and back | 3.2 | 7.2 | 5.1 |
| the follower waits for its next flush | 1.1 | 1.2 | 0.7 |
| its flush | 1.1 | 1.4 | 1.0 |
| the vote is held for its next batch | 0.6 | 0.6 | 0.5 |
| the home answers | 0.2 | 0.3 | 0.2 |
| calls that went in no run, or were hedged, all steps together | 0.7 | 5.1 | 38.2 |

| cores of four | the node or sender | tunnel | interrupts | other kernel work, mostly the disk | waiting for the disk | idle | stolen by the host |
|---|--:|--:|--:|--:|--:|--:|--:|
| median node | 0.68 | 0.47 | 0.26 | 0.6 | 0.18 | 1.51 | 0.22; 1.26 at the 90th percentile; 1.47 at worst |
| median sender | 1.12 | 0.53 | 0.21 | 0.2 | 0 | 1.63 | 0.22; 0.87; 1.83 |

These kernels count stolen time beside the rest, so a row can add up to more or less than four.

**A typical call takes 2.4 times the limit.** Of the 7.9 ms above it, 3.2 are the machines' becoming slower under load, which the bare program feels too, and 3.0 are Verdict's own waits for a batch.

**The last calls were last because of slower machines.** Two senders that had lost 1.7 and 1.8 cores made three quarters of the slowest 1%. Nearly all of that time passed outside the nodes.
Where neither the sender nor the home lost 0.3 of a core, the p99 was 40 ms. But the load brings the stolen time on: the idle machines lost 0.13 of a core at the 90th percentile.
So the cure is to give each *machine* less to do, in packets, flushes and wake-ups. The node itself is under a third of that work.

## Pushed further

Each row is one run of 12 to 20 s, at the median sender. No answer was wrong.

| | decisions a second | p50, ms | p99 | the bare program beside it | what gave way |
|---|--:|--:|--:|---|---|
| 32 Go clients | 100,000 | 10.4 | 40 | 7.2 and 51 | Stolen time. Where the sender and the home lost under 0.1 of a core, the p99 was 17 ms. |
| the crowd again | 100,000 | 14.1 | 80 | 10.9 and 582 | One sender lost 2.5 cores. |
| the crowd, with `GOMAXPROCS=2` in the nodes | 98,000 | 16.3 | 90 | 9.7 and 314 | We had hoped that fewer threads would mean fewer wake-ups. It saved 0.1 of a core. That sender fell 7 s behind, and missed 49,000 calls. |
| likewise with 1 | 97,000 | 19.9 | 126 | 11.0 and 130 | The same. |
| HTTP/2 to any node, 200,000 connections | 96,000, from 31 senders | 49 | 273 | 22 and 164 | Five calls in six were passed on, each in a packet of its own. A node's machine sent 58,000 segments a second, against 34,000. |
| 32 Go clients, four times the target | 382,000 | 33 | 705 | 14 and 45 | Some sets queued between the home and its followers, with a core still idle. A seventh of the calls went in no run. One starved sender missed 91,000. |
| flat out, 65,000 callers | 558,000 | 27 | 1,782 | 10 and 96 | Two sets of ten held nearly all the slowest calls. One call in 1,400 timed out. |

A run of 0.3.0 in turn failed: its cluster was not founded, probably because our script began that before the last cluster had stopped. The series took 56 core-hours.

## After it

The changes in between are [the waits that a node adds](waits-that-a-node-adds.md) and [those for stalling links](links-that-stall.md). This was `5a65efd4` on other machines, for 15 s, with the same patch.
A typical call's own waits fell from 3.0 ms to 1.8. The bare program beside it was 3 ms quicker too, so the rest of the gain may be these machines'.

| a proposal, in ms | typical | at the 90th percentile | slowest 1% |
|---|--:|--:|--:|
| **the limit:** the bare program on the idle machines | **5.8** | 9.9 | **over 19.6** |
| the bare program beside Verdict's load | 6.0 | 20.3 | over 86 |
| **Verdict,** all senders together | **9.0** | 24.3 | **over 145** |
| Verdict, the median sender | 8.1 | | over 45 |
| *The mean of each step, for those calls* | | | |
| the sender is behind its plan | 0.3 | 1.3 | 53.1 |
| the client, and the network to the home and back | 3.4 | 10.7 | 173.5 |
| the gate, and the home's replica | 0.1 | 0.4 | 0.5 |
| the run is held for the home's next batch | 0.9 | 1.0 | 0.7 |
| the network to the follower and back | 2.2 | 4.6 | 6.4 |
| the follower waits for its next flush | 0.8 | 0.8 | 0.6 |
| its flush | 0.8 | 1.2 | 0.8 |
| the vote is held for its next batch | 0.1 | 0.1 | 0.1 |
| the home answers | 0.1 | 0.2 | 0.2 |
| calls that went in no run, or were hedged, all steps together | 0.3 | 3.9 | 41.3 |

| cores of four | the node or sender | tunnel | interrupts | other kernel work, mostly the disk | waiting for the disk | idle | stolen by the host |
|---|--:|--:|--:|--:|--:|--:|--:|
| median node | 0.62 | 0.41 | 0.25 | 0.6 | 0.16 | 1.64 | 0.18; 1.33 at the 90th percentile; 1.94 at worst |
| median sender | 0.89 | 0.45 | 0.20 | 0.2 | 0 | 1.88 | 0.36; 1.27; 2.15 |

**A typical call now takes 1.6 times the limit.** The p99 is 2.3 times the limit at the median sender, and 7 times over all senders: one sender that had lost 2.1 cores made 87 of the slowest 99 calls.
Where neither the sender nor the home lost 0.3 of a core, the p99 was 22.5 ms.

### In turn with 0.3.0

Each release was driven by its own client and benchmark, on empty stores, for 15 s. The newer benchmark's alarm is cheaper, which is part of the gain. Figures are in ms, at the median sender.

| in the order played | p50 | p99 | p99.9 | the bare program's p99, all senders |
|---|--:|--:|--:|--:|
| now | 9.1 | 59 | 220 | 117 |
| 0.3.0 | 9.6 | 120 | 490 | 217 |
| 0.3.0 | 9.1 | 102 | 229 | 99 |
| now, with the trace | 8.1 | 45 | 138 | 86 |
| 0.3.0 | 11.4 | 122 | 421 | 162 |
| now | 11.6 | 69 | 202 | 128 |

The p99 is about half of 0.3.0's, and the median the same. No call was missed, and no answer was wrong.

One more run, between the second and third, is void. Its benchmark counted 47,640 wrong answers. We had stopped a run with the same names and seed after 3 s, and had kept the cluster.
So the benchmark met decisions that it had not yet proposed. At the sender whose progress we read, the count did not rise after the fifth second. That run's p99 was 40 ms.

## The run of the target

The stores were filled with 500 million slots by a program that writes tables directly, in the format of 0.3.0. With the runs that made 57 million records a node, which took 5.9 GB of its 7.8 and fitted in its page cache.
All three runs had 4,000 Go clients and 100,000 decisions a second. Each is one run. **No answer of 200 million was wrong, and all 89,697,150 decisions were read back unchanged.**

**Ten minutes.** The rate held. The median sender had a p50 of 8.7 ms, a p99 of 55 and a p99.9 of 120; the bare program had 6.2 and 83 over all senders. The median second's p99 was 35 ms, and did not grow with time.
One sender fell up to 3.5 s behind its own plan, and missed 7,027 calls. No other missed any. Reads of the old slots, 300 a second, took 4.1 ms with a p99 of 33.
Six senders also ran the Node package at 45 calls a second, with and without [its placement of calls](placing-the-packages-calls.md), side by side. That took the median from 15.7 ms to 10.9, and the p99 from 72 to 67.

**Faults,** in one run of 150 s. A figure is the p99 of the proposals planned for one second, at the median sender. It was 25 to 80 ms without a fault.

| | meanwhile, ms | normal again | proposals missed |
|---|---|---|--:|
| three nodes of a set freeze for 4 s | the timeout | 5 s after the thaw | 10,847, begun in the freeze but for 26 |
| a zone of 17 is killed for 15 s | 160 to 800 for 6 s, then **up to 4,200** | 4 s after its restart | 2,088 |
| a zone of 17 is silently cut off for 15 s | 414, then 26 to 295 | 3 s after the heal, with up to 506 before | none |
| all fifty lose power, and their volatile counters | the timeout | all vote 5 s after the restart; 3 s later | 97,900 |

**The killed zone broke promise 4.** The median call took 12 to 20 ms throughout, so few sets were slow. One machine then lost 2.4 cores to its host, and had 0.2 idle. Two nodes of its set were dead, so every majority needed it.
We infer that this set was the slow one, since the run was not traced. A set cannot pass over a slow machine when it has no other left, and seats move only after five minutes.

**A rolling upgrade from 0.3.0 stopped one set for 40 s.** It took 77 s, one node at a time, under 0.3.0's clients. Each step waited only for `/readyz`, which is less than the manual's loop waits for.
Two machines of one set were losing 0.7 to 2.3 cores each. When a third restarted, the set fell into [the overload of 0.3.0](an-overload-ends-with-its-cause.md): its last old node repeated 53,000 rounds a second.
The misses ended within 10 s of that node's upgrade. Of 33 million calls, 502,392 were missed. So upgrade at a quiet time.

This series took 180 core-hours.

## What stands in the way

**The target's 20 ms is missed, and on these machines no design can meet it.** The bare program has a p99 of 17 to 20 ms when they are idle, and 83 ms beside the load. Nor can they hold 25 billion slots: a node would need 235 GB.

- **Stolen time sets the tail,** at senders more than at nodes. A node and a sender each use under a core, but their packets cost the machine as much again. A call takes three packets, and the third is TCP's own.
- **Verdict's own waits are 1.8 ms of a typical call.** Without them it would make more packets and flushes, which are what bring the stolen time on. That trade was not tried on these machines.
- **One lone proposal in fifteen goes in no run,** and takes 13 ms at the median. It did not show on one machine. Nodes that step aside are the likely cause.
- **A set that has lost two nodes is as slow as its slowest machine.** Only more seats, or quicker moves, could mend that.
