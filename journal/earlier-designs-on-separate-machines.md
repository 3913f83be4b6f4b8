# Earlier designs on separate machines

These were the manual's figures until [the target was tried](the-target-on-fifty-machines.md).

## As deployed

**These figures are of an earlier design,** `64372e7`, in which a request cost about three times as much. They have not been taken again.

Small virtual machines with mutual TLS took 3,000 new slots a second among 10,000 requests. Four more machines made the load, with Go's stock HTTP client for 15 s or
with Verdict's for 9 s. Each p99 is one run's, of proposals after its first seconds, at the worst of the four. The network ran through tunnels on the machines' own cores.

| waits in ms | | p50 | p99 | first second's p99, from cold |
|---|---|---|---|---|
| five of two cores | HTTPS | 7 to 9 | 20, 26, 22, 27 | 27, 32, 20, 38 |
| | Go client | 4 to 5 | 9, 24, 19 | |
| fifty of one core | HTTPS | 7 to 9 | 22, 34, 22, 23 | 28, 63, 73, 43 |
| | Go client | 4 | 8, 11, 11 | |

    verdict bench peak --endpoints $V --http 2 --callers persistent --rate 750 --seed N    # on each of four

## On fifty machines

**The figures from here on are of a still earlier design,** `3629457`, before HTTP/2, the present [store](../docs/architecture.md#the-store) and the present [flow control](../docs/architecture.md#answering-in-time).
They have not been taken again.

Fifty virtual machines of two cores, in five zones, hold the 1,000 replicas of 200 groups. Up to five more, of eight
cores, make the load, without TLS. *The peak* is the load that Verdict was built for: 3,000 new slots a second, among
10,000 requests.

At the peak a network round trip took 2.8 ms on average, within a zone or between zones, and 1.5 ms at best. On the
median machine a flush took 0.6 ms on average, and under 3.2 ms at p99.

The network ran through tunnels on the machines' own cores. **The machines' speed changed by the minute,** so compare
only figures that were taken together. Each is of a single run unless it says otherwise. The faults, the restarts and
the read-back are of `d0cc3f8`, which differs only in how calls without a majority are handled.
[The journal](fifty-machines.md) says what broke on the way, and has earlier rounds.

### Waits

The load is the [`peak`](../workloads) workload, through the Go client. A full cluster and an empty one
[took turns on the same machines](store-speed.md#timing-a-full-store-against-an-empty-one), for 40 s and 14 s at a time. The full one also got
600 reads and late proposals a second on its oldest slots, after its page cache had been dropped. No request was missed,
and no answer was wrong.

| slots stored | under load for | proposal p50, ms | p99 | p99.9 | longest | machines' CPU |
|---|---|---|---|---|---|---|
| 68 million | **20 min**, in 30 turns | 3.6 | **10.8** | 20 | 76 | 19% |
| none | 7 min, between those | 3.6 | **10.1** | 18 | 49 | 18% |

**A full store's p99 is 1.07 times an empty one's,** against a limit of 1.5, and every node compacted meanwhile. **Both
missed our aim of 10 ms.** Both rose and fell with the processor time that the hypervisors took from the machines:

![Each turn's p99, full and empty, and the time that the hosts took](turns.svg)

Requests for the oldest slots had a p99 of 5.6 ms in the median turn, and 14 in the worst.

### A full store

Fifty million slots, with a mean of 30 bytes of name, 16 of key and 34 of value, went in through the Go client in 99 s,
with no timeout. Every node had all its records within 5 s of the end.

| | | aim |
|---|---|---|
| disk for each record, on each of five nodes | 108 bytes on the median node and 114 on the worst, from 35 s after the fill. Floods and compactions add to that for a while: up to 173 at its end | 120 |
| memory of a node | 365 MiB at most; 452 in later floods, up to 68 million slots | 1 GiB |
| from a restart to voting | 0.4 s at the median and 0.7 s at most, of 50 restarts; 0.6 s after a loss of power | 5 s |
| read back after all the faults below | **50,000,000 of 50,000,000 unchanged**, in 196 s from two load machines | all |

### Throughput

The full store **held ten times the peak**, 30,000 decisions a second, for 45 s with no miss and the machines half idle.
Ten processes shared that load. Six had a p99 of 10 to 11 ms. Four had 20 to 26, on two load machines whose hosts took a
sixth and a third of their time.

![Throughput and CPU against the number of machines](machines.svg)

| machines | slots stored | thousand decisions a second: median (range) | runs of 12 s |
|---|---|---|---|
| 5 | none | 71 (59 to 84) | 30 |
| 10 | none | 132 (132 to 145) | 3 |
| 25 | none | 302 (299 to 306) | 3 |
| 50 | none | **601** (599 to 615) | 3 |
| 50 | 51 to 68 million | 453 (434 to 479) | 3 |

There were 2,048 callers for every five machines. The fifty machines fall into ten sets of five that share their groups,
and the first row is those ten sets, each run as a cluster of its own. From 5 to 50 that is **8.4-fold**, against an aim
of 7.

The bottleneck is the CPU of the slowest five machines. Every five get a tenth of the slots, and the slowest made 64,000
a second on their own, so fifty come within 6% of what those allow. Half of a machine's CPU went to the node's process,
and most of the rest to the tunnels and the hypervisor. A full store is slower
[because of compaction](store-speed.md#a-full-store), by a profile of five machines.

### Faults

The store held 72 million slots. `verdict chaos` sent the peak through the Go client, questioned all fifty nodes over
plain HTTP, and was given a log of the faults. Another 1,000 slots a second went over plain HTTP beside it. The waits
are of proposals **on the affected groups**, over the five seconds after the fault began or after it ended, whichever
was worse. All of those proposals were answered.

| fault | Go client: p99, ms | p99.9 | longest | HTTP, at a node that runs: p99 | longest | back to five copies |
|---|---|---|---|---|---|---|
| a machine falls silent and loses power, for 19 s | 9 | 14 | 18 | 15 | 59 | 0.8 s after its start |
| a machine is frozen for 15 s | 24 | 48 | 51 | 22 | 59 | 1.3 s after waking |
| a zone of ten is cut off from the other nodes for 17 s | 12 | 21 | 38 | 19 | 81 | 0.9 s after the heal |
| a zone is cut off from the clients too | 11 | 20 | 35 | 20 | 95 | 1.0 s after the heal |
| a machine is destroyed | 10 | 15 | 33 | 17 | 32 | |
| `verdict node replace` gives its seats to a new one | 14 | 21 | 23 | 18 | 20 | 37 s after the command, with 7.3 million records |
| all fifty are restarted, one every 2 s: the worst of them | 21 | 65 | 86 | 73 | 91 | 0.9 s at most |

**No promise was broken** in its 4.1 million requests, and the cut-off zone refused rather than guessed.
[The journal](fifty-machines.md#every-round-of-faults) lists the earlier rounds, the first of which had 14
late requests.

No group lost more than one replica at a time here. [promises.md](../docs/promises.md) has harsher faults, with TLS.

**A plain HTTP caller that picks a silent node waits for its own timeout**, which no service can shorten. With a timeout
of 1 s, the p99.9 of the load beside the run was 1.0 s. So set a short one, and try a node in another zone next, with
the same key. A cut-off node that the caller can still reach says 503. Our HTTP load does not try again after a refusal,
and so missed 73 of its 1.2 million requests. All the misses that it lists were such refusals, and its 28 missed
proposals came with the first cut.

### To repeat it

Set the machines up as in [deploy.md](../docs/deploy.md), and list them in `$V`. We shared the heavier loads among up to ten
processes, each with a prefix and seed of its own.

    verdict bench flat-out --endpoints $V --go-client --clients 20480
    verdict bench fill     --endpoints $V --go-client --prefix y0/ --slots 50000000 --clients 20480 --timeout 60s
    verdict bench peak     --endpoints $V --go-client --rate 30000
    verdict bench peak     --endpoints $V --go-client --duration 20m
    verdict chaos          --endpoints $V --go-client --duration 6m --rate 3000 --fault-log faults.json

[workloads/README.md](../workloads/README.md#a-full-store) shows how to read old slots and to read all back,
[the journal](store-speed.md#the-method) how the two clusters took turns, and
[failures.md](../docs/checker.md#fault-runs) how to log faults.
