# A slow node that every majority needs only votes

## The problem

With two of five nodes dead, every decision waits for each of the other three. A slow one could not step aside, since that took a majority without it ([stand-ins.md](stand-ins.md)).
So it stayed a home, served copies and shook hands, and [broke promise 4 on separate machines](a-slow-survivor-on-separate-machines.md).

In `switch-starved` the slow node gets a quarter of a core. Following 12,000 decisions a second in runs takes 14% of a core, so the capacity is there. In two phases and single messages its quarter is not enough.

## Where the time went

| what was seen | why | what mends it |
|---|---|---|
| A change of homes took 3 s. | A group waited 0.8 to 2.4 s before it passed a seat over, and did so for one seat at a time. Then each stand-in had to copy from the slow node, with a few fetches in flight for all groups: 80 groups a second. | Beside a starved node, all seats that callers shun are passed over at the first call. A fetch that only earns a turn waits for no ration, and has a credit of 64. That took the copies from 2.5 s to 0.6. |
| That 0.6 s was still in two phases. | The copies queued behind those rounds. | The stand-in keeps new proposals back until it has its ballots, for 500 ms at most (`host/deferred.go`). |
| Calls stayed slow after the return. | A cold node steps aside only if a majority is not aside, so a returned one took calls while it copied. The Go client acquitted all suspects once three of five were suspects, and so called the returned nodes without a probe. And those copied from the slow node, for 7% of a core. | A starved node counts as a voter for a cold one. One that is aside does not count towards an acquittal. A starved node is copied only if no majority does without it. These were not timed apart. |
| A crowd swamped it. | Every client dialled and pinged it. | The *other* nodes name it in their notices, and the Go client then sends it nothing. Its handshakes take a tenth of its time. |

The starved node goes on repairing, for a tenth of its time. Its copy may be the only other one, and its own fetches did not show in its profile.

## When a node is starved

It must be slow, a voter of its groups must be out of reach or aside, and each group must have a clearly better home (`host/starved.go`). While all five take calls nothing changes, so a plain overload is as it was.

| "clearly better" | result |
|---|---|
| The other waits a quarter as long, over 7 naps. | On a busy machine the sound nodes starved by turns. |
| A third as long, over 16 naps | Good on one core each. On machines of four cores, one beside eight busy loops woke hardly later than one whose host stole from it: a second slow survivor stayed a home, and the first came back when the dead did. |
| **That, or this node is crowded and the other is not** (`host/crowding.go`) | Idle time was 0 to 5% of a core beside the loops, and 60 to 120% on the sound machines. A machine that loses 40% of its cores to its host counts as crowded too; that figure comes from recorded counters. |

Relieved, a node may look well. It stays starved while it is crowded, and for a minute more if it is needed and its homes have time to spare. It comes back once those have been no better for a second.

## What it gained

Five nodes of one core, mutual TLS, the Go client and data in memory, on a quiet machine of 32 cores with four scenes side by side. The runs were in turn with 0.4.0, and the new code has this round's other changes too.
Each cell is the proposals' p99 in ms, with the calls that were late for promise 4 in brackets. No answer was wrong.

| | 0.4.0 | now |
|---|---|---|
| `switch-starved` | 1,967 (1,587), 3,187 (18,871), 1,665, 1,642, 1,724, 1,181 | 132, 312, 330, 221, 60, 367 |
| at 18,000 a second | 3,586 (118,571), 2,691 (23,228), 1,971 (2,330) | 331, 60, 507 |
| with two slow survivors | 4,633 (155,590), 2,687 (10,114), 1,770 | 155, 233, 249 |
| their worst second, from 5 s after the return | 2,359, 453, 84 | 34, 21, 63 |
| through the proxy, at 6,000 | 73, 130, 82 | 50, 40, 39 |
| in plain HTTP/2, at 4,000 | 68, 99, 54 | 74, 48, 90 |
| all three survivors slow alike, at 9,000 | 42, 53, 50 | 59, 43, 56 |
| likewise, at 20,000 | 1,241, 1,293, 495 | 868, 529, 898 |
| `switch` | 7.9, 2.8, 3.9 | 3.1, 3.1, 2.7 |
| `switch-busy-core` | 7.1, 3.5, 3.6 | 4.3, 3.2, 3.6 |
| `switch-zone-down` | 7.4, 5.4, 5.6 | 5.7, 5.8, 5.7 |

With 1,500 new clients and thirty busy loops, no call was late, where a fifth had been in time. With clients that had connected before, none was on quiet cores, and 7% were on shared ones.

## Trials

Each has twelve runs of 7 s at 12,000 a second, and six at 20,000. The figures are the medians of the p99, in ms; single runs lay between 43 and 610 at the lower rate.

| | 12,000 | 20,000 |
|---|--:|--:|
| as it is | 159 | 386 |
| no proposal is kept back | 185 | 696 |
| the starved node is fetched from without a probe | 193 | 676 |
| a seat whose link is down is passed over 16 times as soon | 257 | 556 |

A fetch also waits while the majority's links queue, which could keep a turn from ever being earned. To lift that made the onset worse: 517 and 420 against 138 and 311, since the queue drains while proposals are kept back.
To lift it after a second showed no gain beside twelve busy loops. The last three trials are in [a diff](a-slow-node-only-votes-trials.diff).

## What stands in the way

- **The aim of 100 ms was met in one run of six.** Nearly all slow calls are in the first second. The node takes 0.2 to 0.35 s to be sure that it is slow, and then about 0.4 s of its share to compare 200 groups with each stand-in. Later seconds have a p99 of about 25 ms.
- Nodes that grow slow together may take each other for sound at first. One stepped aside for a second in one run of three.
- The Python, Node and Java packages avoid a starved node only in clusters of six or more, where they use `/v1/placement`. They still dial it. A call in plain HTTP that reaches it is passed on, at its cost.
- A voter with too little time to follow the runs makes its groups late, whatever it is spared.
