# An overload ends with its cause

Fifteen machines carried 30,000 decisions a second from 4,000 Go clients, on under half of their cores. Three nodes froze for 4 s, and
25 s later the cluster had not recovered, in two runs of two. Two nodes of that set each repeated 21,000 rounds a second, and dropped
about 100,000 messages. Three earlier attempts ([admission](admission.md), [retrying](retrying.md), [the crowd](the-target-on-fifty-machines.md))
had each mended what one scene showed. This time we first made the collapse cheap to see.

## On one machine

    verdict bench frozen-crowd --deployed --go-client --connections 400 --cores 0.2 --rate 2000 --callers balancer --by-second

Five nodes share one core, which makes every packet and every step dear. 400 Go clients with mutual TLS offer a load that is served with a
p99 of about 25 ms. Three nodes freeze from second 4 to second 8. These are the sums of all five nodes of 0.3.0, in one run:

| second | p99, ms | missed | calls | won | refused | ballots | retries | messages |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 28 | 0 | 4,536 | 2,083 | 0 | 2,044 | 0 | 25,831 |
| 6 | 5,000 | 1,902 | 31,926 | | 30,749 | | | |
| 15 | 5,000 | 1,687 | 12,481 | 1,982 | 7,702 | 3,099 | 2,438 | 70,910 |
| 26 | 5,000 | 1,708 | 9,145 | 1,584 | 5,315 | 2,783 | 1,899 | 64,123 |

With `--cores 0.4 --connections 1000 --rate 4000`, calls were still missed 18 s after the thaw. Neither run dropped many messages, as the machines had.

## In the simulator

    go run ./cmd/simulate --overload --seed 4

Work took no simulated time, so no seed could overload a node. With `--overload` each node has one core, on which each branch of the product and each packet
has a price, about twenty times the real one. A run first measures what its nodes can decide, and offers 30 or 40% of that throughout. Then a
majority freezes, or the load surges to three or five times the capacity. Seven seconds after a freeze, or four after a surge, no call may be missed, and the
p99 must be within twice the healthy one and 100 ms. **0.3.0 fails 24 seeds of 24,** each in about seven seconds of one core.

| seed 4: frozen from second 3 to 11 | missed | decided | calls | refused | ballots | retries | messages | dropped |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0 | 346 | 512 | 0 | 345 | 0 | 4,083 | 0 |
| 7 | 508 | 0 | 3,953 | 3,953 | 0 | 0 | 2 | 18 |
| 19 | 560 | 0 | 2,731 | 2,731 | 1,364 | 1,314 | 10,162 | 7,117 |

This has the machines' whole signature, with the dropped messages. Our first model sent a goroutine to the back of the run queue at every read and write. That is
harsher than Go, so now only one that has had to wait for input queues. Both models collapsed in every seed. We first read the counters through each node's port, and
one seed then gave two histories, because that page also describes the real process.

## The loops

1. **A node takes on more than it can finish.** It always has 1,024 places, and other nodes' calls need none. On a slow core that is seconds of work, all of which is late together.
2. **A late slot is repeated,** every 500 ms and to every seat, though its messages are only waiting in a queue. A decision took 45 messages in place of 13.
3. **A node that is a second behind is taken for dead.** Its connections are closed, all that they held is dropped, and every call is refused. When they open again, every open slot is repeated at once.
4. **A refused call comes back.** During the freeze the crowd made seven calls for each that it makes when healthy, and after it two to five. Reading and refusing those takes the time in which the backlog would be cleared.

Each loop feeds the others, and none of them needs the freeze once it runs.

Counting messages by their kind showed three more, once the first two were mended.

5. **Clients avoid the homes that have woken.** A frozen node is a suspect until a probe is quick, and in an overload none is. So two calls in three went to another seat and took two phases. The probes were reads that take a majority, and were half of all messages.
6. **A node that wakes begins all that lay in its sockets,** though most of it had been taken back, or sent to two other replicas as well.
7. **Repair and the sweep of old votes begin in full 7 s after an outage,** just as the backlog has been cleared.

## The design

Admission had a floor of 1,024 calls because of slow disks: at 450 ms a flush the peak needs that many, and a long wait alone does not say whether a disk or a processor is the cause.
An echo does. Every frame between nodes is echoed when it has been read, so its delay, less the distance, is the queue for processors and links and nothing else. We already had that signal, but used it only above the floor.

- **Each destination has a window, which follows that delay** (`node/gate.go`). It grows by up to half in 20 ms while the delay is short, and shrinks above 100 ms, down to what the destination has lately finished in 200 ms.
- **A destination is a set of nodes, the one that is asked first, and whether the value is large.** That replaced the survey of stopped groups with its line and share, the line for full links, the places kept for small calls, and the rule for links that small messages have filled.
- **Another node's call is a call like any other,** and a call counts until its replica has answered. A refusal for overload shrinks the window of the node that sent it, so the excess is refused where it entered.
- **A round is repeated only when its messages cannot be in a queue,** or a connection has broken. A timer looks only at slots that are due. A late call goes to no second replica while the first is at work on earlier calls, or while the second is known to be overloaded.
- **A connection is kept while its reader is behind,** for up to 4 s.
- **The Go client's hedges and probes have budgets,** its window can shrink to one call, its stopped groups take turns, and it does not suspect a majority.

No message or field was added, so nodes of 0.3.0 can be mixed with these.

## What each step gained

Seeds 1 to 16 of `simulate --overload`: twelve freezes and four surges. The simulator's model had time slices by then, and measured the capacity with 100 callers in place of 200, which had overloaded 0.3.0 by themselves.
Calls that begin early in a freeze are missed by any design, since the callers wait only 5 s.

| | seeds that recover | calls missed in the freezes | calls that nodes were sent | share of the capacity decided in each surge |
|---|--:|--:|--:|---|
| 0.3.0 | 0 | 62,869 | 236,000 | 0.01, 0.06, 0.02, 0.01 |
| the Go client alone | 0 | 62,766 | 168,000 | 0.03, 0.01, 0.01, 0.01 |
| windows, repeats and connections alone | 5 | 19,015 | 332,000 | 0.64, 0.91, 0.85, 0.24 |
| both | 12 | 14,736 | 185,000 | 0.84, 0.94, 0.90, 0.54 |
| and gentler repair | 15 | 14,019 | 184,000 | 0.86, 0.95, 0.88, 0.57 |
| and stale calls are refused | 16 | 13,650 | 183,000 | 0.82, 0.99, 0.86, 0.48 |

The last two steps are near the noise of sixteen seeds. The fourth surge has five times the capacity, 200 clients, and three in ten of them at the wrong node.

One seed in 96 still failed then. Its nodes finished 65 calls a second, and each began 128 while its links were still coming back. So a window now starts from 8 after an outage.
That took about two seconds from the recovery, and seeds 1 to 200 all pass.

## What failed, and wrong guesses

- *The crowd was the cause.* The client's changes alone spare the nodes three calls in ten, and no seed recovers.
- *One budget can serve hedges and probes.* Useless hedges took every token, so no suspect was ever cleared, and a sixth of all calls missed their homes long after the thaw.
- *An overloaded node should pass a proposal on to its home, even if the client chose this node.* It gained nothing, and halved what one surge decided. It was removed before it was committed.
- *A destination can simply be limited to a multiple of the places that are still vacant.* That shares them equally, so the destination with most calls had the longest line, and an overload of large values had waits of 1.3 s. The shared places now go in order of arrival.
- *A window may grow until the delay reaches its target.* The signal is a round trip late, and a new connection has none, so windows reached 880 on nodes that finish 150 calls a second. Growth now stops at a quarter of the target.
- *Without a majority a window should shrink.* A node that reaches its majority only through another then refused calls that it could have passed on.
- *The delay of the node that is asked first should shrink its window too.* One node of five on a slow or lossy link then made the others shed 3 to 18% of 2,000 calls a second, with 100 ms between nodes. Its calls take over 200 ms, so the window
  shrank without end, and fewer calls do not mend such a link. Only a majority's delay counts now, and seeds 1 to 64 still recover.

We did not try windows from flush times that peers report. They need a new field, and the echo made them unnecessary.

## On real processes

Both builds ran in turn three times on 32 cores, four scenes side by side, with mutual TLS. Each has its own Go client. The freezes are `frozen-crowd`.

| | before | with the windows |
|---|---|---|
| a freeze of 4 s, 400 clients, one core for all nodes: proposals late for promise 4 | 22,839; 18,027; 15,895 | 0; 0; 0 |
| its p99 when healthy, and 7 s after the thaw, ms | 26 to 50, and 5,000 | 54 and 49; 45 and 44; 37 and 71 |
| the same with 1,000 clients on two cores: late | 39,051; 9,146; 7,399 | 0; 0; 0 |
| its p99 | 17 to 20, and 2,802 to 5,000 | 25 and 35; 31 and 33; 15 and 17 |
| a freeze of 20 s, 400 clients on two cores: late | 271; 0; 103 | 0; 0; 0 |
| its p99 | 24 and 367; 16 and 20; 16 and 434 | 18 and 14; 12 and 9; 17 and 12 |
| three times the capacity in HTTP/2, on one core: share decided | 19%; 72%; 41% | 81%; 47%; 79% |
| ten times | 21%; 31%; 20% | 61%; 34%; 83% |
| back to normal after either | 3 s, to over 5 | 2.5 to 4.3 s |
| `slow-disks`, p99 | 985; 991; 966 | 966; 990; 978 |
| `regions`, p99 | 34; 33; 33 | 34; 33; 34 |
| `peak`, p99 | 6.6; 3.8; 5.5 | 4.4; 3.7; 8.1 |
| `peak-kill` through the Go client, p99 | 5.1; 2.3; 3.7 | 2.8; 2.6; 3.0 |
| `forty-racers`, p99 | 7.7; 7.2; 7.6 | 11.3; 7.3; 7.4 |
| `flat-random` through the Go client, thousand a second | 84; 102; 96 | 86; 85; 84 |
| the same in HTTP/2 | 62; 73; 75 | 66; 73; 65 |

A capacity is that of one run of three seconds, so the shares are rough. Flat out we then ran each build alone, six times. The Go client had 88 to 114 thousand before and 85 to 110 after, and HTTP/2 63 to 90 and 71 to 91. So no cost shows, but one of 5% would not.

4,000 Go clients at 10,000 slots a second, on five nodes of one core, recovered from a freeze of 4 s in six runs of six. Their longest wait in the last second was still 230 to 560 ms, on nodes whose cores were nearly full.

## What is left

- **A surge in HTTP/2 misses its goal,** which is 90% and 60% of the capacity, and normal again in 1 s. In one run a node read 4,000 of the 9,000 requests that it was sent in a second. The rest waited at the caller, where no node can see their age, and it
  then decided them for callers who had left. We let a refused request count for less of its connection's turn, and refused without the ration once input had waited 100 ms. Alone and together, those decided
  7,600 to 13,000 a second against 6,200 to 13,000, and were normal after 2.2 to 4.8 s. That is no clear gain, so neither was kept.
- **A live connection still carries repeats,** after 500 ms and once a majority has read the first. A replica may ignore a request, as while it catches up, and does not say so.
- **A link still drops** large messages that have waited a second, and anything beyond 8 MiB. A slow minority is not held back, since only a majority's delay counts.
- **A link that stalls passes for one with a queue.** With one segment in a hundred held up for 200 ms on every link, a quarter of the calls went unanswered, against 2 to 7% before the windows. That is on simulated wires, with no fast retransmission.
- **A window does not see a disk whose throughput is the limit.** It then grows to the shared 4,096 calls, as before.
- **A slow or absent home's slots still take two phases.** Nothing was done for a node that shares its core, or for a dead zone.
- The sets of five that did not freeze were not measured, and nothing was run on separate machines.
