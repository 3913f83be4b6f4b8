# A slow survivor, on separate machines

## The questions

These were written before the machines were taken. One machine cannot make a packet dear, nor give fifteen nodes four cores each.

1. At 120,000 decisions a second, with a zone dead, does a set keep promise 4 beside one slow survivor? With two, is it normal 5 s after the zone's return?
2. On fifty machines, once: what is the median sender's p99 against the bare program's, where does the time go, and what does a killed zone cost?

Fifteen nodes in three zones are the fewest with three sets of five.

## The method

Every machine had four cores, and its network ran through a tunnel on those. Many lost one to 2.5 cores to other tenants, and which ones changed from minute to minute. Each scene had a fresh cluster with mutual TLS.
Each release was driven by its own client and benchmark, and was built without the release's profile. Waits are those of the median sender. **No answer was wrong in any run.** The slots were not read back.

Ten senders each ran `verdict bench switch --go-client --rate 12000 --duration 32s`. A zone was dead from 6 s to 20 s. From 3 s on, eight busy loops ran beside one or two survivors of a set that had lost two nodes.

## What the machines showed first

| build | what went wrong | what mended it |
|---|---|---|
| `6910d523`, one slow | All was well while the zone was dead. At its return the slow node came back within 2 s, while the returned nodes still copied for 12 s. It never earned its ballots, and 50,776 proposals timed out. | A voter that is aside counts as lacking. |
| the same, two slow | Only one left. Later they swapped, and 326,093 timed out, where 0.4.0 had 110,206. Lateness could not tell them from a sound node whose host stole from it. | Nodes compare their idle cores. |
| the same, 32 loops | The slow node made no flush for 3.5 s. | A checkpoint that is overdue no longer yields. |
| `59e26edd`, one slow | That set kept up, but 255,670 timed out in another, whose nodes we had not watched. In a later run 514,372 did, when four of the six watched survivors lost one or two cores. | Stolen time counts as crowding. We did not show that this was the cure, since the machines were others each time. |

None of these had shown on one machine.

## Fifteen machines, in turn with 0.4.0

This was `ac0999af`, three runs of each.

| | 0.4.0 | now |
|---|---|---|
| **one slow survivor:** proposals that timed out, of 4.6 million | 244,990; 274,567; 179,546 | **0; 0; 0** |
| the whole run's p99, ms | the timeout of 5,000 | 562, 273, 375 |
| the worst second's, from 5 s after the return | the timeout | 76, 56, 66 |
| **two slow survivors:** proposals missed | 361,945; 306,741; 333,883 | 32,397; 49,024; 28,696 |
| the whole run's p99 | the timeout | 147, 3,901, 716 |
| the worst second's, from 5 s after the return | the timeout | 155, 4,063, 629 |
| **4,000 clients at 30,000 a second, and no loops,** two runs: the whole run's p99 | 65, 65 | 68, 54 |

**One slow survivor costs no answer.** It follows 40,000 decisions a second on about half a core. The first two seconds after the zone's death still have a p99 of 0.6 to 1.3 s.

**With two, the goal was met in one run of three.** That run's misses were all at one sender, which fell behind its own plan. In the worst run the one sound node was the home of 40,000 a second, and lost a core to its host.
It decided 31,000 to 39,000, while one slow voter had 0.35 of a core. The returned nodes were still copying 12 s later, so they relieved nobody.

Beside 32 loops a node gets 0.35 of a core, and follows about 30,000 a second. Its set then misses calls at 40,000: 205,882, 246,954 and 341,411 in three runs of the earlier builds, against 391,354 in one of 0.4.0.

## Fifty machines: where the time goes

This was `fab4022b`, at 100,000 decisions a second over 200,000 connections, for 15 s on empty stores. The method, the bare program and [the patch](where-the-time-goes-trial.diff) are those of [the earlier series](where-the-time-goes.md#the-method).

| in the order played, ms | p50 | p99 | p99.9 | the p99 of the bare program beside it, median sender | a node's cores |
|---|--:|--:|--:|--:|--:|
| now | 8.8 | 30 | 108 | 37 | 0.73 |
| 0.4.0 | 8.4 | 57 | 242 | 65 | 0.69 |
| now, without [rounds on time](rounds-on-time.md) | 8.5 | 27 | 58 | 33 | 0.66 |
| now, with the trace | 8.9 | 32 | 69 | 31 | 0.72 |
| 0.4.0 | 9.5 | 38 | 98 | 38 | 0.67 |
| now, without rounds on time | 8.6 | 38 | 127 | 31 | 0.66 |
| now | 8.7 | 34 | 81 | 33 | 0.72 |

No call was missed. **Verdict's p99 follows that of the bare program beside it, in both releases,** so these runs do not show that the new code has a shorter tail. Rounds on time gain nothing here, and cost a tenth more processor time.

| a proposal, in ms | typical | at the 90th percentile | slowest 1% |
|---|--:|--:|--:|
| **the limit:** the bare program on the idle machines | **5.5** | 8.0 | **over 13.6** |
| the bare program beside Verdict's load | 6.3 | 13.9 | over 53 |
| **Verdict,** all senders together | **9.6** | 18.8 | **over 75** |
| Verdict, the median sender | 8.9 | | over 32 |
| *The mean of each step, for those calls* | | | |
| the sender is behind its plan | 0.2 | 0.8 | 57.0 |
| the client, and the network to the home and back | 3.3 | 8.7 | 86.8 |
| the gate, and the home's replica | 0.1 | 0.4 | 0.3 |
| the run is held for the home's next batch | 1.0 | 1.2 | 0.9 |
| the network to the follower and back | 2.5 | 4.6 | 3.4 |
| the follower waits for its next flush | 0.9 | 0.9 | 0.9 |
| its flush | 0.9 | 0.9 | 0.8 |
| the vote is held for its next batch | 0.1 | 0.1 | 0.1 |
| the home answers | 0.1 | 0.3 | 0.3 |
| calls that went in no run, or were hedged, all steps together | 0.4 | 1.0 | 16.0 |

| cores of four | the node or sender | tunnel | interrupts | other kernel work, mostly the disk | waiting for the disk | idle | stolen by the host |
|---|--:|--:|--:|--:|--:|--:|--:|
| median node | 0.72 | 0.44 | 0.24 | 0.5 | 0.16 | 1.58 | 0.19; 0.76 at the 90th percentile; 1.04 at worst |
| median sender | 0.94 | 0.48 | 0.21 | 0.2 | 0 | 1.86 | 0.24; 0.57; 2.41 |

**A typical call takes 1.7 times the limit. The median sender's p99 is 2.2 to 2.5 times the limit, so the goal of under 2 is missed.** The last calls were last because of a slower machine:
one sender that had lost 2.4 cores made 83 of the slowest 100.

**A killed zone,** of 17 nodes for 14 s, in one run and without 0.4.0 in turn. Four proposals timed out, all at one sender, and the benchmark counted 2,953 of 3.9 million as late. So promise 4 was still broken, though 2,088 had timed out with 0.4.0 on other machines.
A second's p99 was 0.8 to 1.9 s for the first four seconds, and then about 50 ms. For six seconds after the return it was 0.7 to 1.5 s. Sixteen nodes only voted for some time.
We did not trace those two spells. Fifteen machines under the same share of the crowd showed neither, in either release.

## What stands in the way

- **The load itself makes these machines slow.** Beside it the bare program's p99 is 2.4 to 2.9 times what it is on idle machines. Of a slow call's time, Verdict's own waits are 2.5 ms.
- **One sound home may not carry a whole set,** and a returned node helps only once it has copied what it missed, at about 58,000 records a second.
- **The first seconds of a zone's death and of its return,** on fifty machines.

All these runs took 99 core-hours.
