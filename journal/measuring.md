# How we measure, and what nearly fooled us

The number that Verdict is judged on is a p99 of a few milliseconds, as a ratio to etcd's. At that size the load
generator, the clients' retry policy and the machine can each move the answer by more than most changes to Verdict do.

"Quiet" below is an idle virtual machine, with five nodes and the generator pinned to the same 12 cores. "Busy" is a
32-core development machine at a load average of 35 to 140, whose figures show only what survives a bad day.

The figures here are without TLS, on shared cores. That hid what users meet, so since `ab63435` the comparison runs both systems
[as deployed](../bench/README.md): mutual TLS, a core for each node, and callers that wait 3 s for one. `--plain` gives the conditions below.

## The rules

- **A wait counts from the planned start**, and requests start whatever became of the others. A closed loop stops asking
  while the system stalls, so it is used only for throughput.
- **A refusal or a timeout counts as a wait of the whole timeout** (5 s), so that shedding load cannot improve a
  percentile.
- **Every answer is checked as it arrives** (`internal/lab/load/ledger.go`). A test tells the driver seven kinds of lie,
  and each must be caught. The process tests in `test/`, which use the same driver, were run on three planted bugs
  (`behind-replica-votes`, `unknown-trusted`, `equal-value-wins`) and failed on each.
- **A fault's five seconds include what was in flight when it struck.** Those requests suffer most, and a window by
  start time would leave them out.
- **One driver runs both systems**, each run on a fresh cluster, in turn, with the order reversed each round.

## The retry policy decides etcd's figure

Over plain HTTP a request goes to a random node, and to the next if that one is silent for some time. We first chose 250
ms, as it seemed kind to both. The first table then gave etcd a p99 of 6.6 s on `peak-kill` and 100,000 misses in four
runs, which flattered Verdict by a factor of six. Etcd was not that slow; our clients buried it. After the election it
had a second's backlog, so that answers took longer than 250 ms; every request was then given up and sent again, and it
did not recover before the run ended.

Etcd, quiet, 9 s runs; proposal p99 in ms for kill, pause, kill, and in brackets one kill on the busy machine:

| silence before the next node | p99 | longest stall | misses |
|---|---|---|---|
| 250 ms | 1,085, 5,722, 1,732 (6,652) | 1,046, 4,049, 1,661 | 0, 43,999, 0 (50,095) |
| 250 ms, doubling | 1,758, 1,757, 1,758 (1,761) | 1,103, 995, 1,040 | 0 |
| 500 ms | 1,513, 1,518, 1,509 (2,390) | 1,235, 1,278, 1,135 | 0 |
| 1 s | 1,010, 2,012, 2,009 (2,130) | 941, 1,782, 1,260 | 0 |

Etcd drops a proposal that was on its way to the dead leader, so its p99 is simply the first retry after the election.
No policy is best in every run. We chose 1 s (d4957b9): it is the simplest, it did not collapse, it gave etcd its best
run, and it is the hardest on Verdict, for which a frozen node now costs a fifth of one second's requests a full second.
Two things follow.

- Etcd's p99 under a fault comes out near 1 s or near 2 s, as the election falls (30 s runs: 1,009 and 2,007 ms). To be
  safe, hold Verdict against the 1 s, and look at the longest stall too.
- That fifth of a second is 0.7% of a 30 s run, so Verdict's p99 over HTTP on `peak-pause` was 11 ms while its p99.9 was
  1,004 ms. Shorten the run to under 20 s and the p99 must become a second too. The Go client, which does not wait for a
  silent node, had 3.3 and 6.2 ms. Keep the fault workloads at full length, and read the p99.9.

Etcd is reached through its gRPC API, and not its client library, whose own retries would be a second policy. Errors
such as "leader changed" are tried again and are not counted as misses. We suspected that one connection a member held
etcd back. Eight were slower: 23,400 to 26,300 decisions a second, against 27,600 to 29,000.

## The generator's own share

Every report gives the generator's lateness and processor use. On `peak`, quiet, it is 0.12 ms late at p50 and 0.5 to
1.1 ms at p99, and that is inside every wait we quote, for both systems. We have not got it lower. Three runs of 6 s
each, against the two-flush Verdict of that hour:

| generator | late, p99 | cores | proposal p99 |
|---|---|---|---|
| timerfd, own HTTP exchange, 256 MiB of ballast | 0.63-0.80 ms | 1.31-1.35 | 6.3-8.7 ms |
| with `time.Sleep` | 0.90-0.94 | 1.01-1.07 | 6.1-7.2 |
| with `http.Client` | 0.65-0.81 | 1.82-1.86 | 6.7-7.4 |
| without ballast (what ships) | 0.61-0.73 | 1.26-1.29 | 6.0-7.1 |
| on three threads | 0.55-0.73 | 1.06-1.09 | 6.6-8.3 |

- **Timers.** We expected `time.Sleep` to be a millisecond late. At the peak it is not, because the process is rarely
  idle. At 100 slots a second it is: 0.52-0.58 ms at p50, against 0.10 ms with a timerfd (busy machine, three runs
  each). That would be a third of a decision, so the timerfd stays, though it costs a quarter of a core at the peak.
- **`http.Client`** takes half a core more at the peak, and 0.7 more flat out, from the nodes that are being measured.
  The driver writes its request itself, and reads the reply with `http.ReadResponse`.
- **Garbage collection.** We added ballast to make it rare, measured nothing, and took it out (fd1dccb). The ledger
  holds no pointers, so a collection has little to do.
- **Raw socket calls**, which help the nodes, did nothing here: 34-36 us a request against 34-38, flat out.
- A request costs the generator 35 us flat out and 110-125 us at the peak. We take the difference to be threads going to
  sleep and being woken. The host counted nine to ten of the 12 cores as busy during these runs, the peak's included.

## Smaller traps

- **Ballots a slot came out below 1** (0.94 on `rolling-restart`). Counters were read every two seconds, and a killed
  node took its last ones with it. They are now read just before each kill, and the figure is left out if a reading
  fails.
- **`go test` reported a cached pass on a broken server.** The process tests build the binary, which the test cache
  cannot see. We found out when three planted bugs all "passed". `localtest` now opens the binary's source directories.
- **A mark directory once implied a synced mark**, so local clusters paid a second fsync that a default node does not
  (04963c8).
- **A temporary directory may be in memory**, where a flush is free. Local clusters live under the current directory.

## The first table

Quiet; Verdict at 8f58c7e, just after the home ballot. Medians and ranges of three runs of 10 s (`peak`) and 6 s
(`flat-out`); one run of 30 s for each fault. There was no miss and no wrong answer.

| | etcd | baseline, HTTP | Verdict, HTTP | Verdict, Go client |
|---|---|---|---|---|
| `peak`, proposal p50, ms | 4.26 (4.15-4.71) | 3.83 (3.59-4.10) | 1.82 (1.76-1.85) | 1.52 (1.48-1.53) |
| `peak`, proposal p99 | 10.2 (9.94-12.0) | 10.2 (8.38-10.5) | 5.20 (4.66-5.32) | 3.22 (3.06-3.62) |
| `peak`, read p99 | 12.0 (11.2-13.3) | 3.50 (2.98-3.73) | 2.87 (2.56-3.02) | 2.26 (2.21-2.30) |
| `peak-kill`, p99 and longest stall | 1,009 and 1,074 | | 5.3 and 4.8 | 4.0 and 5.9 |
| `peak-pause`, the same | 2,007 and 1,580 | | 11.1 and 22.5 | 3.3 and 4.9 |
| `flat-out`, thousands a second | 26.4 (24.6-26.8) | 19.3 (17.6-19.8) | 24.7 (23.4-26.1) | 37.8 (35.9-39.3) |

At that point Verdict missed three targets: the p99 over HTTP (0.51 of etcd's, where the aim was 0.4), and both
throughputs (0.94 times etcd's over HTTP and 1.43 through the Go client, where the aims were 1.5 and 4).

## Wrong guesses

- *To try the next node after 250 ms is kind to both systems.* It buried etcd, and flattered Verdict sixfold.
- *One connection to each member holds etcd back.* Eight were slower.
- *`time.Sleep` is a millisecond late.* Not at the peak, where the process is seldom idle.
- *Ballast will steady the generator.* It changed nothing that we could measure.
