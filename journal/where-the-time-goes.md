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
