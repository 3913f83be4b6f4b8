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

## Surges, and the other sets

The windows ended the collapse after a freeze, also together with runs: 16 overloaded seeds of 16 passed unchanged. But a surge still cost up to two thirds of the capacity.
Two tries, which let a refused request count for less of its turn and refused without the ration, had gained nothing. So we traced it first.

### What a refusal costs

Five nodes shared one core, and decided 19,000 slots a second in HTTP/2. Offered 57,000 or 190,000, they *read* 21,000. A reader takes a turn of 16 KiB, and the node then does the work
of that turn. So it paces itself, its window never fills, and the excess waits in two sockets and in the client. The node saw a quarter of a second of that, and served callers who had left.

A build that refused every call at admission took about 9 µs for each, where a decision took 50. If a refusal costs r of a decision, then at k times the capacity a share (1 − kr) / (1 − r) is left.
That is 56% at three times, and nothing at ten, which is why both tries failed. The goals of 90% and 60% need r to be about 1/22.

- **Pings measure the backlog** (`h2/shed.go`), since the answer to one travels behind all that the client has written. For quiet connections it is the time that their loop takes for a lap.
- **A request is refused straight after its headers,** with no stream and no memory. That took about 5 µs, of which half is HPACK: the table must be kept in step, and that needs the Huffman code undone. A decoder of our own might halve it again. We did not write one.
- **Full processors made nodes suspect and shun each other.** By the count of messages, a sixth of all slots then missed their homes, at two phases and twenty messages each. The threshold now grows with the queueing on most links, which was 20 to 40 ms in a surge and 1 to 6 outside.
- **The Go client's window fed itself.** It grew with the gaps between answers, which come in batches as large as the window, so on a full node it was always 2,048. It now follows pings, and the node's word that it is behind.
- **The Go client served its backlog in order,** so new calls were late until the last old one had timed out. After a surge the newest and the oldest now take turns. Newest first would starve callers who wait for each answer.
- **The Go client sent late calls to nodes without a seat,** whenever every replica had stalled. In the first second of a freeze that was every call, and the nodes of sound sets held them.

| step, by itself | without it | with it | how |
|---|---|---|---|
| refusal by the headers: decided at three times the capacity | 76%; 82%; 70% | 61%; 74%; 54% | quiet machine, an earlier run than below |
| and normal again after, s | 4.0; 2.6; 4.0 | 3.1; 2.0; 3.1 | the same |
| suspicion by queueing: decided | 51%; 48%; 46% | 61%; 74%; 54% | the same |
| the loop's lap, with 1,000 connections a node: normal after, s | 4.1 | 0.2 | busy machine, one run |
| newest and oldest in turn: median wait in the second after a surge, ms | 471; 614 | 457 | the same |
| and then the window by pings | 457 | 67 | the same |
| no hedge through a node without a seat: the sound set's worst p99 during a freeze, ms | 770; 999; 684 | 20; 28; 26 | quiet machine, two sessions |
| shared trials for groups on the same nodes: refusals a second | 13,000 to 19,000 | 9,000 to 13,000 | busy machine, one run |

So refusing by the headers **costs** decisions in a surge of 3 s. Callers who wait 2 s are still there for most of what a node serves in order, and the benchmark sends nothing beyond 50,000 open requests.
It pays in a surge that lasts, and afterwards. Without it, a surge of 4 s had the nodes decide 15,000 slots a second, of which their callers were told 10,600.

### The result

Both builds' nodes ran in turn three times on 32 cores, with mutual TLS, and always under the newer benchmark and Go client. Five nodes share one core. The capacity is that of 2,048 callers over 5 s, for each build and run.
The load is 30% of it, then 3 s of the surge, then 30% again. Callers wait 2 s, and do not repeat a refused call. The third run of the new build waited for its host's processors.

| | 0.3.0 | now | goal |
|---|---|---|---|
| HTTP/2: capacity, thousand a second | 8.8; 11.0; 11.9 | 22.8; 22.9; 24.6 | |
| decided at three times that | 38%; 33%; 34% | 89%; 92%; 57% | 90% |
| at ten times | 40%; 36%; 29% | 68%; 63%; 44% | 60% |
| normal after three times, s | 3.9 to over 4 | 1.8; 3.1; 3.1 | 1 |
| median wait in the first second after it, ms | 2,000 | 45; 42; 131 | |
| p99 in the next, and before the surge | 2,000, and 57 to 92 | 88, 92, 126, and 66 to 75 | |
| Go client: capacity | 11.2; 16.0; 16.1 | 35.3; 32.8; 33.9 | |
| decided at three times that | 79%; 81%; 61% | 80%; 98%; 89% | 90% |
| at ten times | 103%; 71%; 74% | 92%; 89%; 81% | 60% |
| normal after three times, s | 4.0; 3.6; 2.7 | 1.4; 1.5; 1.5 | 1 |
| `frozen-set`, 400 Go clients: the sound set's p99 before the freeze, ms | 13 to 176 | 11 to 42 | |
| its worst second during the freeze | 42; 20; 57 | 20; 28; 26 | twice |
| in the second of the thaw | 475; 190; 279 | 167; 195; 203 | twice |

An earlier session had 54 to 74% and 56 to 64% in HTTP/2, and 80 to 100% and 81 to 86% in Go. At ten times the capacity the benchmark itself was up to 1.5 s late, and left most calls unsent: the nodes read about five times their capacity.

**The shares are near their goals, and the second is missed.** In HTTP/2 the backlog is gone within a second. But *normal* asks that no tenth of a second has one call in a hundred over 100 ms, and these nodes have a p99 of 70 ms when healthy.
The Go client refuses nothing, so its backlog fills the nodes until it has been served or has timed out.

4,000 Go clients at 10,000 slots a second, on five nodes of one core, had no late proposal in the last 10 s of the 20 after a freeze of 4 s. When five nodes on one core were all rebooted 6 s after such a freeze, those of 0.3.0
were ready after 14.8 s, and these after 7.6. That is one run each, on a busy machine.

### Disks

With writes limited to 10 MB/s and 6,000 values of 4 KiB a second, **nothing was answered from the second second on,** nor for 3 s after the load had fallen. Echoes were prompt, so the windows grew, and each flush took longer than the last.
A window's bytes are now bounded by what it has lately finished. At 4,000 a second that answered 250 to 1,580 a second for 4 s, and then nothing for 4 s more, probably while a checkpoint had the disk. At 50 MB/s and 32 KiB, failures fell from 878 to 55 in 6 s, with 3,151 answers against 3,241.
We considered telling a disk's latency from its throughput by the sizes of its flushes. Every such rule that we worked through took a sudden slow disk for a full one.

At 450 ms a flush, half of all rounds were repeated, and 7,000 calls a second went to a further replica. Both now wait twice as long as the last phase took. After the first 2 s there are none.

### Rules that we tried to delete

Each was switched off in the tests of full links, on the simulated clock, two to eight times.

| rule | without it | |
|---|---|---|
| a replica refuses large rounds on jammed links | no change, since other nodes' calls now pass admission | deleted |
| a large call waits for a majority's links, even if it is only passed on | a node that takes all calls decides a third more | deleted |
| it waits for any link | 550 calls fail in place of 35 | kept |
| a replica behind a slow link is asked last | up to 5% of the other nodes' calls are shed | kept |
| no second replica while links queue | 15% fewer decisions | kept |
| nobody is shunned while large values fill links | four runs of eight fell below their test's limit | kept |
| no large decision goes over a jammed link | 700 reads of 1,200 fail | kept |
| the Go client's `lags` | 180 requests for 40 calls at nodes that lag and refuse, in place of 50 at most | kept |

The rule that makes way for a crowd of handshakes has nothing to do with windows, and was not tried. **So flow control has grown, and not shrunk.**

### More that failed

- *Pings alone can set the Go client's window.* A node reads its calls at once and queues them inside, so pings stayed prompt and the window full. The node must say so.
- *A call that is moved back for lack of time may use up the oldest's turn.* Then nearly only such calls were sent, and many expired in the node.
- *One trial a second is enough for groups that share their nodes.* A busy client then noticed the end of an outage up to a second late.
- *A higher floor would keep windows open on links that all stall.* With 400 or 700 ms in place of 200 as many calls were shed, since they take a second there.

## What is left

- **The sound set's p99 rises for a second or two at the thaw.** The callers of both sets share one process, which then sends its whole backlog. In two runs with 151 and 116 ms there, that process was itself late by up to 120 and 60 ms, so it is much of the cause.
- **A freeze of 8 s still breaks promise 4 for a mix of callers that includes HTTP/1.1 with no bound on its pool:** 12,372 of 203,763 answers were late, in one run on a noisy machine. With `--pool 256`, `surge` passed three times of three, and `frozen-majority` twice of twice.
- **A link to a slow minority still drops** large messages that have waited a second, and anything beyond 8 MiB.
- Surges were measured only on nodes that share a core. The benchmark cannot offer three times what five whole cores decide.

## Hedges that came too slowly

One simulated run in 400 with one-way cuts answered a Go client after 2.1 s. Its node had lost its majority but answered pings, and the client hedged one of the node's calls only every 170 ms.
In 160 such runs, 16 proposals that had stayed with their first node took over 1.5 s, and the longest 2.14 s. With at most 40 ms between two hedges, 5 did, and the longest took 1.68 s. The hedges' budget still bounds their number.

We first blamed that budget, but it had held back only 5 of 127 slow calls. Hedging to stalled replicas changed nothing. Without `awaitsSoundReplica`, 10 took over 1.5 s.

That alone did not end it: other seeds then failed, at about the same rate. Their traces showed two more waits. A call that two cut-off replicas held went to no third one, probably because those seemed stalled or the budget was spent; after a second it now does.
And a node waited a second before it asked a second replica, since its own stalled rounds made the disks seem slow. It waits 500 ms again, as in 0.3.0, so slow disks get more hedges.
With all three changes the 400 seeds pass. Every change shifts the seeds, so at about one failure in 400 that is weak evidence. The tail may still reach 2 s.
[The cause was found later](giving-way.md), and the first two changes were taken back.
