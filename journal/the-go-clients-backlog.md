# The Go client's backlog

How many calls may be in flight to a node, and what the rest do meanwhile, was decided three times: a fixed bound, a window
measured in time, and [today's](#the-rewrite).

## The first bound

**Wrong guess:** that with no storm of hedges, and nodes that shed load, overload was dealt with. At twice the rate
that a cluster could serve, and with a timeout of 1 s, useful answers fell to between a fifth and a third of its best.
Counters in the client showed no suspects and no hedges, but 2,000 to 5,000 calls on their way to each node, many of
them in sockets where the node's admission could not see them. The nodes were deciding for callers who had given up.

So at most 1,024 calls could be on their way to a node (22226ff). The rest queue in the client, and one that has too
little time left is never sent. We chose first-in first-out, because newest-first would starve callers in a closed loop.

Five nodes on two cores, and the load on ten others: a closed loop for 3 s, and then twice its rate for 6 s, with
`verdict bench no-racers --go-client --rate R --timeout 1s`. In thousands of decisions a second, alternately, on later
and faster nodes than above:

| | closed loop | useful at twice that |
|---|---|---|
| no limit | 27.3, 28.4, 26.3 | 14.7, 15.7, 21.7 |
| 1,024 on their way | 24.9, 22.6, 24.7 | 26.1, 24.3, 23.3 |

The closed loop never reaches the limit, so we cannot explain why it was slower in the second row. Even against
the first row's closed loop, the limit keeps 86 to 96%.

**Rationing retries** while a node refuses (aaea937) did less than we hoped. It raised useful answers in that overload
from 4,800-7,400 a second to 6,400-10,400, of a possible 33,000. After six seconds without a majority, the backlog
drained no sooner: the oldest proposals waited 6.8-7.2 s with it and 6.7-7.1 s without. It stayed for a while because it bounded what
many clients together can send to a node that is in trouble, and it took the client from 3.1 cores to 2.3 in that
outage.

**Found by the fault runs:** every failed dial woke every paused call, and each then looked at every link under its
lock. With 50,000 calls waiting and 24 dead endpoints the client used 1.9-3.8 cores of a busy machine. A failed dial now
wakes one call, and the look takes no lock (6e6bfc4, 51b4d88): 1.5-1.6 cores, which is the calls' own timers. With 1,000
dead endpoints it went from 5.1-7.8 cores to 2.7-3.6. That is still too much, so list a handful of endpoints and not the
whole cluster.

## After an outage

In two [audits](auditing.md), calls through the Go client took up to 10 s after a majority had returned, while HTTP
callers were served in time. And at twice a cluster's capacity, the client got only 56 to 86% of that capacity out of
it.

We ran the audit's recorder against five two-core machines with TLS. A throwaway build printed each link's state four
times a second, and the course of late calls.

## What the traces showed

- **The first node to be reached got the whole backlog.** Its opening woke every paused call, and they all queued there:
  12,288 in one trace, while the other three links had none. A queued call could leave only for a link whose window was
  back at 1,024. After a return that window began at 64 and grew by four in a round trip, so none ever was. In another
  return, two links had queues of 3,398 and 2,002 behind windows of about 50, and three were idle.
- **The client lost the race to connect.** A node that has just started
  [hangs up on most of its crowd](admission.md#three-of-five). HTTP pools dial thousands of times a second,
  and the client five times. It reached some nodes two seconds after they had begun to serve.
- **In an overload the window was far too wide.** Calls spent 300 to 600 ms of their one second inside the nodes, and a
  slot took 1.17 ballots.

By reading, too: a call that was refused, shed or moved went to the back, or drew lots for one of 100 retries a second.
Nothing favoured the old.

## The second design

- **One order.** Each link has a line, sorted by when the calls began. A call keeps that rank wherever it
  goes. A line sends calls home when their home is back, and hands its oldest to any replica with room.
- **No retries of their own.** A call that all nodes refuse waits with its group until some call shows that the group is
  back. The pauses and the ration of retries are gone.
- **A window in time, not in calls**: what the node answers in 80 ms, and 128 more. So a backlog of any
  size delays other callers by about that much.
- A client with many calls waiting dials a node that hangs up every 20 ms, and a machine that is silent every 250 ms.

## How wide a window

The 80 ms are the window's *span*. The hard part is to tell a queue for processors, which a wider window only lengthens,
from distance or slow disks, which need one. Five nodes on two cores of a busy machine;
`verdict bench flat-out --go-client`, and then `no-racers --timeout 1s` at twice its rate. One run each, unless more are
given.

| window | of the closed loop's rate | ballots a slot | |
|---|---|---|---|
| before: 1,024, and wider while that is no slower | 81%, 75% | 1.17 | |
| fixed at 1,024; 512; 256 | 89%; 108%; 102% | 1.03; 1.02; 1.01 | too narrow for slow disks |
| from 128, wider while that is no slower | 82% | 1.08 | reached 3,600 |
| from 256, wider while probes are prompt | 85% | 1.05 | reached 4,400 |
| rate x (50 ms + recent probes and syncs) | 83% | 1.08 | reached 4,400 |
| **rate x the greater of 80 ms and the least of eight probes and syncs** | 95% | 1.02 | stayed at about 300 to 500 |

**Wrong guess: a link can tell by itself whether more at once are slower.** Five links share the same processors. Each
took the queue that the others had made for its own usual wait, and they raised each other.

**Wrong guess: a probe meets the queue.** It needs no flush, and that is where the queue is. With calls waiting 500 ms,
many probes still came back in 20. So the probe is now used for the opposite: to learn the wait *without* the queue.
Only the least of several will do, for a starved node finds its disk slow too.

**Slow disks broke the new window twice** (`verdict bench slow-disks --go-client --patience 3s`, whose longest wait had
been 1.0 s). First 2.8 s: a rate measured through a narrow window rises once in a round trip, here 0.9 s. A long span
now presumes a rate. Then 2.7 s: the first link to open its window was handed the others' lines, and each of those calls
needed two phases. Now all open together, and a call waits a whole span for its home. That left 1.3 s. With nodes also
reporting a sync that is still running, it was 0.94 s in each of three runs, against 0.93 to 0.96 for the old client.

**A node in a storm of handshakes passed for a distant one on a slow disk.** Its probes took 700 ms and more, and the
span grew to 3.5 s. A probe now counts for 150 ms at most, and is taken off the sync.

**Found by a simulated test:** a lone call never left a node that shed everything, since it was sent again before it
could be handed over.

**Groups without a majority held up the others.** We had tried only five nodes, where all groups fail together. With
three of seven killed, a call that its replicas had refused went on to the other endpoints, each of which took 1.5 s to
refuse it too. Those calls filled the narrow windows, and the median wait went from 3.7 ms to 1.7 s. Such an attempt now
takes no place in a window, and the median is 2.4 ms. The first mend knew it by the call's own refusals, which a client
behind a load balancer has none of. So the client remembers each group's last refusal. That case was only simulated.

## What it gained

Seconds from the majority's return until the last call that had waited was answered; seven are allowed. The peak times
1.2, disks held to 200 operations a second, and the two clients in turn against the same nodes (about `8c7597c`). One
run each, and the worse of its two recorders. None broke a promise.

| outage | old client | new |
|---|---|---|
| all killed, and three start after 12 s | 5.0 | 4.1 |
| three killed, and one starts after 12 s | 4.3 | 4.0 |
| three killed, and they start after 60 s | 4.1 | 3.3 |
| all killed, and four boot after 3 s without their marks | 5.1 | 4.0 |
| three run, one of them on an old disk, and two rejoin after 13 s | 4.3 | 3.8 |

Little of that was the client's any more. Those nodes held it to some 16 calls each for 2.5 s after an outage, and the
backlog then went in about a second. Against nodes without that rule, six returns at 3,600 to 4,000 a second took 2.1 to
3.0 s. The rule has since been [replaced](coming-back.md#the-crowd).

**At twice capacity the nodes' own changes left it little to gain.** On an 8-core virtual machine, with the nodes on two
of them and [their new admission](admission.md#the-third-shedding-by-processor-delay), in thousands a second:

| | closed loop | then twice that, with 1 s to wait |
|---|---|---|
| 15 s each, old client | 25.0, 25.2, 23.4 | 20.1, 23.5, 21.8 |
| 15 s each, new | 22.8, 28.2, 28.1 | 21.8, 22.5, 24.1 |
| 12 s each, new | 23.1, 25.2, 23.9 | 23.0, 21.1, 24.4 |
| the same with a span of 200 ms | 24.0, 24.5, 21.4 | 21.6, 22.4, 24.7 |
| a second closed loop in place of the overload | 23.7, 24.5, 23.1 | 21.9, 24.3, 23.9 |

So the new client keeps 79 to 101% of the closed loop before it, and 90% in the mean; of a closed loop in the same
place, 98%. Runs of 4 and 6 s on nodes that had just started gave as little as 68%. Those nodes put off their
compactions for ten seconds, and the bill came during the overload.

With no overload we could not tell the clients apart, on a machine whose speed wandered. The closed loop gave 57, 89 and
57 thousand against 74, 86 and 50; p99 with a node frozen was 4.2, 4.7 and 5.6 ms against 3.9, 5.3 and 10.3, and with
one killed 9.5, 6.1 and 6.1 against 5.4, 4.9 and 11.3.

## What was left

- **Three of five frozen for 8 s, with TLS, broke promise 4 with either client,** over HTTP too. The recorders ran out
  of sockets, so the runs prove little. One trace did show that the client, which gives up a silent connection after 3
  s, needed 6 s to get a new one through the crowd at the woken nodes. Keeping the old one until then should help, and
  was [built later](handshake-storms.md#third-design-a-frozen-majority).
- The design is not smaller. Pauses, the ration and two modes of the window went; the line and the outage came.

## The rewrite

By then timing and overload took 1,647 lines and 37 constants in twelve files of the client, with timers for
each call, and a lock for each link. `fdcbd46` put all state under one lock, and lets whichever goroutine has an event move the
calls on. It now has 1,061 lines and 17 constants in five files. **We wanted half the lines and a third of the constants, and
missed both:** what remains is in the table below, and the tests of the second design all pass unchanged.

**Wrong guess: the node can be the only judge of overload.** The first version had only a congestion window, which shrank when
the node shed a call (`fdcbd46`). But a node sheds after 400 ms in its queue, with 2,048 calls at work, and by then the harm is
done: the first row below. So `aeabe0f` bounds the window at 256, or by Little's law at what 3,200 calls a second need where a
win is slow even without a queue.

**Wrong guess: the quickest win shows that time.** `verdict chaos regions-cut-off --tls --pin --go-client` then broke promise 4,
with waits of 2.4 s. A winner's retry is answered from memory, so the quickest win took no time, and the window stayed at 256
while each call needed 120 ms. Now a win that overtakes much older calls is ignored, and a full window is probed for the round
trip to a majority (`7dd2454`). In the five seconds after the cut the median wait fell from 196 ms to 125.

Each rule was switched off in turn. The figures are from the simulated nodes of `client/backlog_test.go`, `health_test.go` and
`overload_test.go`; in brackets is what the test allows, and the whole client meets.

| without | |
|---|---|
| any bound but the node's shedding | a backlog delays the node's other callers by 972 ms (200); at twice capacity 9,994 calls are answered in time (at least 12,500) |
| widening beyond 256 | on disks of 700 ms a call waits 4.3 s (1), and a backlog takes 14.7 s (3) |
| the probe of a full window | 60 ms from a majority, a call waits 721 ms (300) |
| ignoring quick retries | on slow disks, 2.0 s (1) |
| not widening for a node that is late with its ping | a starved node gets a queue of 1.9 s (1.5) |
| sending last what has too little time left | at twice capacity, 9,994 again |
| choosing anew when a call leaves the queue | a second's backlog takes 4.5 s (1.5) |
| growing slowly after a shed | 9,740 sheds in 10,000 calls (1,500) |
| spacing the writes | nothing among five nodes, but [a fifth of the throughput of fifty](fifty-machines.md); not measured again |
| leaving a group without a majority out of the window | nothing. On real nodes, `some-groups-down` had a median of 2.9, 2.5 and 2.3 ms, against 3.0, 2.6 and 2.4 with it. **Dropped** in `96321bc`. |

## Faster nodes

The queue was a sorted slice, and a call with too little time left was inserted in its middle. In a lasting overload each call therefore moved all those that
had been given up, which were never removed. It is now a heap, and a call leaves it when it ends.

A window of 256 lets a node answer only 25,000 calls a second at 10 ms each. So it also grows to what the node has lately answered in 40 ms more than two unloaded
decisions take. That bounds the wait which one client causes, whatever the node's speed. [A cheap call](a-cheap-call.md#the-go-client) has the client's cost.
