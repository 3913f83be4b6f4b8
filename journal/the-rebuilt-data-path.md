# The rebuilt data path, measured as a whole

**Problem.** At `d01b7dfa` a decision took 90 µs of processor over five nodes through the Go client, and 165 over HTTP/2, on a quiet machine.
The ciphers, hashes, packets and flushes that it needs add up to about 14 and 18. We aimed at four times the decisions on a core, and half the peak's p99.

Each part has its own entry, with what it gained by itself: [HTTP/2](http2-by-callback.md), [calls](a-cheap-call.md), [admission](admission.md),
[the core](a-batch-at-a-time.md), [the commit](recent-records.md), [the tables](sorted-runs.md), [digests](comparing-under-load.md) and [the tail](the-tail-at-the-peak.md).
Most of those gains were measured on a crowded machine, in single runs. This entry has the sum, on a quiet one.

## The load had to change first

`flat-out` counts its names up, so a sorted store never merges them. `flat-random`, `flat-mixed` and `switch` draw theirs. Go's HTTP/2 client spends
over 100 µs on a request, which is more than five nodes now do, so `--http frames` and `--http batch` are cheaper clients. Their answers pass through the same ledger.
The generator itself takes 7 µs a request (`BenchmarkGenerator`), and tops out near 400,000 a second on three cores.

## Result

Three runs of each in turn, with the commands of [the published figures](the-comparison-repeated.md#the-published-figures-of-020). The middle column is from an earlier series, whose runs all took 10 s.

| | `d01b7dfa` | `877dfe0f` | `a9b69494` | aim |
|---|---|---|---|---|
| the peak's p99, ms | 7.3, 6.4, 6.6 | 5.6, 5.8, 5.7 | 3.0, 4.0, 3.2 | half: **met** by the medians, at 0.49 |
| HTTP/2, thousand a second | 29, 28, 29 | 79, 86, 88 | 89, 78, 75 | four times: **missed,** at 2.7 |
| batches | 47, 35, 41 | 89, 87, 90 | 88, 71, 76 | four times: **missed,** at 1.9 |
| the Go client | 53, 32, 51 | 102, 113, 111 | 105, 95, 88 | four times: **missed,** at 1.9 |
| batches on four cores | 86, 65, 87 | 192, 199, 189 | 203, 194, 220 | three times one core: **missed,** at 2.7 |
| p99 at 30,000 a second, ms | overloaded | 8.5, 7.9, 66 | 23, 15, 10 | under 20: met in two runs of three |
| the same, after a node dies | | | 21, 20, 21 | under 50: met |
| and after it returns | | | 131, 109, 80 | under 50: **missed** |

A decision now takes 46 to 54 µs through the Go client, and 56 to 65 over HTTP/2: some three and a half times the roofline.

## A second series

This one follows [the work on the tails](batches-that-grow.md), and has sealing, the feed and healing built in. Three runs of each in turn, with no wrong answer or miss.

| | `d01b7dfa` | `66b2a21c` | by the medians |
|---|---|---|---|
| the peak's p99, ms | 35.6, 10.7, 10.0 | 3.5, 3.4, 3.2 | 0.32 |
| HTTP/2, thousand a second | 24, 21, 25 | 69, 82, 82 | 3.4 |
| the same, mixed | 17, 14, 16 | 45, 55, 58 | 3.4 |
| batches | 35, 34, 39 | 71, 87, 92 | 2.5 |
| the Go client | 40, 36, 42 | 82, 103, 107 | 2.6 |
| batches on four cores | 78, 80, 81 | 179, 209, 209 | 2.4 times one core |
| p99 at 30,000 a second, ms | | 10.1, 7.9, 8.8 | |

**The ratios rose mostly because the old release ran slower on this machine.** Run in turn with the first series' code, the Go client's rate had not moved.

## What was left after the first series

- **The later commit is about a tenth slower flat out on one core,** and its p50 at 30,000 a second rose from 2.9 ms to 4.7. Between the two, batches ceased to be held
  where the round trip is short. That is the likely cause, but the two series ran on different machines, and we have not run those commits in turn.
- Each slot still takes a step of the core and a message of its own, inside frames that many share.
- A node that returns under load catches up slowly. In one overload it voted in all groups only after 31 s, when the flood had ended. The cause is unknown.

## Figures of the designs before

### On separate machines, and on one

Small virtual machines with mutual TLS, at 3,000 new slots a second among 10,000 requests. Four more machines make the
load, each a quarter, with Go's stock HTTP client or with Verdict's. `9d2984a` served only HTTP/1.1, and now that client
chooses HTTP/2. The builds ran in turn, for 15 s over HTTPS and 9 s through the Go client; the new one is `64372e7`, or
its parent on an earlier main. Each p99 is one run's, of proposals after its first seconds, at the worst of the four.

| waits in ms | | `9d2984a`: p50 | p99 | now: p50 | p99 | first second's p99, from cold |
|---|---|---|---|---|---|---|
| five of two cores | HTTPS | 7 to 8 | 19, 18, 16 | 7 to 9 | 20, 26, 22, 27 | 27, 32, 20, 38 |
| | Go client | 5 | 12, 12, 11 | 4 to 5 | 9, 24, 19 | |
| fifty of one core | HTTPS | 9 to 10 | 59, 19, 23 | 7 to 9 | 22, 34, 22, 23 | 28, 63, 73, 43 |
| | Go client | 4 to 5 | 8, 11, 12 | 4 | 8, 11, 11 | |

**The steady p99 is no better than it was, and on the five it is worse.** We had aimed at 0.7 times on the five and at
half on the fifty. HTTP/2 takes a third more of a node's processor than the old server did, and these machines, whose
network runs through tunnels on their own cores, are then 55 to 70% busy. [The journal](batching.md#separate-machines)
has the attempts. We do not know why two runs through the Go client were slow.

What HTTP/2 buys is that a crowd no longer feeds itself. With all the load from one cold client, the first second's p99
was 230 ms on the five and 1,729 on the fifty, which took five seconds to recover. It is now under 100 and about 400.

    verdict bench peak --endpoints $V --http 2 --callers persistent --rate 750 --seed N    # on each of four

On one machine, with a core for each of five nodes, packets are cheap. There, in four runs of 15 s in turn:

| `verdict bench peak --deployed` | p50, ms | p99 | processor seconds for 1,000 decisions |
|---|---|---|---|
| `9d2984a` | 8.9 to 9.5 | 18.2, 17.5, 16.6, 17.6 | 0.60 to 0.67 |
| `2f76873` | 1.8 to 2.1 | 6.6, 6.1, 5.8, 7.2 | 1.26 to 1.30 |
| `9d2984a`, on a slower machine | 10.3 to 10.6 | 19.8, 20.4, 20.2, 20.0 | 0.79 to 0.84 |
| `d487638`, there | 2.3 to 2.6 | 9.2, 9.8, 10.5, 8.8 | 1.33 to 1.36 |

The median meets our aim of a quarter. The p99 is 0.36 and 0.47 times what it was, or 0.31 in [the comparison's](the-last-comparison-with-etcd.md#as-deployed) shorter runs, and [misses the aim of 0.3](runtime-settings.md#what-the-tail-on-one-core-is-made-of).
The node takes up to twice the processor time, mostly because it no longer holds packets and flushes back while its core is idle.

### What the fixes since 0.1.0 cost

The figures above are from before those fixes. These are of `21d62ee` and `71ec340`, five runs of each in turn, on twelve cores of one quiet machine:
`verdict bench WORKLOAD --deployed`, with `--duration 10s` for the peak and `8s` for flat out. Each is the median, with the range.

| | before | after |
|---|---|---|
| `peak`: a proposal's p50, ms | 2.1 (1.8 to 2.4) | 2.2 (2.0 to 2.3) |
| `peak`: its p99, ms | 5.5 (4.5 to 7.1) | 7.6 (6.5 to 9.0) |
| `surge`: p99 at four times the peak, ms | 139 (111 to 1,046) | 245 (199 to 1,315) |
| `surge`: processor seconds for 1,000 decisions | 0.87 (0.86 to 0.88) | 0.89 (0.87 to 0.90) |
| `flat-out`: decisions a second | 26,400 (21,700 to 32,300) | 24,200 (22,700 to 27,200) |

So the peak's p99 is about 2 ms longer, as it was in an earlier comparison, and which fix causes that has not been traced. The other medians are within the old ranges, and no run had a late or a refused proposal.
A later comparison with `fa8194e`, made in the same way, gave 5.4 (4.5 to 6.1) and 8.0 (6.5 to 10.2) ms for the peak's p99. Flat out it gave 31,300 (24,900 to 35,100) and 28,500 (27,500 to 32,800) decisions a second,
so the fixes probably cost about a tenth of the capacity.
In availability, a group now [waits](../docs/failures.md#a-group-waits-after-reboots) after two reboots with another node away, and a majority that is moved to new disks at once
needs an operator. A node that starts in a minority refuses even the decisions that it knows. [Each bug's entry](README.md#bugs) has its own cost.
