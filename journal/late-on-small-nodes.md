# The last late calls on small nodes

Once the data path was rebuilt, the scenes of [test/deadlines](../test/deadlines) missed a thousandth of their calls or less. We logged which calls, and why.
**Three causes were mistakes, and are mended. Most of what is left is a full processor.**

Five nodes had a core each and TLS, and the callers seven more. The machine's other cores ran a thousand processes meanwhile, so a core's speed varied by half. Each figure is one run.

## Slow disks: needless ballots

`chaos slow-disks --tls --pin` refused calls at their deadline. Each that we traced had met a second ballot, which needs four flushes of 450 ms.

- **A node priced a ballot by its own disk.** With three slow disks, the two quick nodes suspected whoever was 8 ms late. They began 1,209 ballots by timer, and the three slow nodes 89.
  A node now also times one home round after another, which shows a majority's flush (`host/phase.go`). Telling peers the time of each flush would do too, but changes the protocol.
- **A read could meet a vote before its own replica had the Accept,** if that link's reader was waiting for the core. It took the round for dead after 8 ms. It now waits half a flush.

With both, the five began about five such ballots. We did not measure the two apart. The price is that on slow disks a dead round is finished half a flush later.

## A hiccup passed for a storm

The calls that were still late had each spent 1.02 s in TCP's handshake. A pause of the callers had set off [the storm rule](handshake-storms.md), and the kernel had dropped their dials.
And a stall of half a second at the plain peak made calls wait 3 s, while the node took 50 dials a second.

The *surge* here is `surge --deployed --http 1.1`, with 2 s before it and 4 after. The *hiccup* is the peak with two nodes paused for 0.6 s, and callers that wait for the connection that they dialled.

| longest wait, ms | surge | hiccup | `slow-disks` |
|---|---|---|---|
| before | 1,508, 1,248 | 2,007, 1,580 | |
| no storm rule | 2,867, 2,214 | | |
| nor a pause in accepting | 5,865, 2,734 | | |
| a first burst of 1,024 dials, and not 128 | 1,494, 3,770 | 1,291, 846 | |
| A: idle time counts from a storm's start, and not after a second | 1,510, 1,103, 1,218, 1,140 | 1,247, 1,190 | late |
| A, and the backlog holds the first burst | 1,710, 1,587, 1,564, 920 | | late |
| **and one dial for each call at work** | in turn with those, 1,185, 1,718, 2,049, 933; also 1,424, 1,958 | | none late in three |

So the storm rule and the pause are still needed, and the wait of a second is deleted.
**The surge may pay for that.** Later, in turn and on a still busier machine, its longest waits were 1,494, 1,705, 1,499, 1,641 and 2,114 ms with the old rule,
and 1,905, 2,243, 1,877, 1,484 and 2,022 with the new. We kept the new one, since hiccups and slow disks are commoner than four times the peak on one core.

## The proxy refused too late

A node refuses after 1.5 s in an outage, and the proxy took 1.85 s. In `freeze-20` it shares a process with the callers, whose collections of garbage took 0.4 s and delayed its timers by over 0.2 s.
It now refuses as a node does, unless a live node still has the call. Before, 8 and 132 calls were late; after, 0, 14 and 0. We did not trace the 14.

## Half-closed requests

A late node dropped the requests of closed connections unread, [to clear a backlog sooner](bugs/backlog-shared-the-processor.md). After a freeze of 12 s that took 4.4 and 5.1 s with the rule,
and 4.2 and 5.0 s without. The rule is deleted.

## Large calls ahead of small ones

A large call that waits for a place fills no link, so all that were held for the links followed it into the line for places. On two threads `TestFullLinksShedCallsAndDoNotCollapse` then
refused small calls, in 4 runs of 16 with groups of three. We let none follow while a large call is last in that line, and 16 of 16 passed. Offered 3,500 values of 64 KiB a second,
real nodes decided 1,228 and 1,353, against 1,209 and 1,175 before.

**That rule was removed again.** Where disks and not links were the limit, answers then took over a second: `TestAnOverloadOfLargeValuesDoesNotFeedItself` failed 18 runs of 20, and none of 16 without it.
Applied only while the neighbours were behind, or only while the links were in use, it passed that test, but the first still failed 7 of 32 and 11 of 48 runs on two threads. So that is a known issue.

## What is left

| scene | result | the nodes' cores meanwhile |
|---|---|---|
| `peak-replace` | None was late in four runs, and no owed answer took over 0.3 s. But the earlier code passed too, in one run of two, and had missed 64 to 152 calls in each of three runs of CI. So its cause is still unknown. | |
| the backlog in HTTP/1.1 | cleared after 4.5, 3.6 and 5.8 s, of 7. The third run had 19,501 late proposals all the same: its callers fell 4.7 s behind before any fault, and we do not know why. | |
| the whole surge in HTTP/1.1 | 17,053 late, and none | at most 2% idle; 55 to 65% in requests, 20% in rounds and the store, 2 to 7% in handshakes |
| `freeze-8` | Every owed answer is in time. Calls that dial a node in the second after it wakes take up to 4.6 s. | at most 3% idle at those nodes; 40% in handshakes, 20% in requests |
| the same from six recorders, which have more connections | 9,145, 13,191 and 11,006 owed answers of some 200,000 were missed. The earlier code missed 25,946 and 14,012. | 5 to 8% idle at those nodes, and about as much at the callers |
| large values in batches | 456 decisions a second, of 2,400 | never idle; 60% in the store and the links, 14% in requests, 12% in handshakes |

**Wrong guess: that batches are refused late because they are decoded first.** These callers have four batches under way to each node, some twenty calls. The node sees no overload, and the queue is
at the callers. Once that is a second long, they send only what they are about to give up. Only a cluster that decides all 2,400 a second would pass.

## Twice capacity

Capacity is 4 s of `flat-random`, with the data in memory. Then twice that is offered for 4 s, and 30% afterwards.

| | share of capacity | normal after, s | |
|---|---|---|---|
| HTTP/2 | 81, 86, 74, 93, 87% | 0.2 to 0.8 | The median refusal takes 10 to 120 ms. |
| batches | 87, 92, 101, 99% | 0.6 to 0.9 | The queue is at the callers, who leave the excess unsent. |
| the Go client, with a timeout of 1 s | 86, 62, 88, 104% | 0.5 to 0.7 | Likewise. |
| HTTP/2, with three tries at once and a timeout of 2 s | 90, 74, 74% | 3 or more | The callers were themselves a second behind. |
| batches, likewise | 87% | 3 or more | |

Nothing was changed for this. Callers that never give up got 83%, and their backlog took 7 s to clear, as its size demands.

## The cost of HTTP/1.1 and the proxy

A node's profile in HTTP/1.1 is flat. Apart from the decision itself, no step of ours takes over 2.5%, and the rest is system calls, TLS and `net/http`.

| µs a call, in turn | before | after | |
|---|---|---|---|
| `net/http` does not watch the socket during a request: five nodes | 180, 140, 160 | 150, 150, 170 | not kept |
| the same: the proxy in HTTP/1.1 | 109, 124 | 100, 102 | not kept, since it rests on the size of a private buffer of `net/http` |
| the proxy's batch has one deadline, and no timer for each call | 32, 23, 28 | 27, 20, 25 | kept |
| the proxy starts a request in HTTP/2 once its body has been read, on a stack of the usual size | 57, 66, 54 | 48, 46, 56 | kept |
