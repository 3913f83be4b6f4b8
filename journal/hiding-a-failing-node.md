# Hiding a failing node from the Go client's callers

Four replicas of five can decide a slot without the fifth, so only the client stands between a failure and its callers.
The first client (f97ba65) gave each node a second, and then shunned it for five. That hid a killed node, whose port
refuses. But a node that is frozen, or cut off from its peers, made p99 a whole second; and since the client found out
whether it had recovered by sending it callers again, it did so every five seconds.

## One hedge, then a verdict

The usual cure is to hedge every late call, within a budget. We did not build that, because the two cases that matter
need opposite budgets. When one node freezes, all of its calls must move. When all nodes are slow, almost none may,
since each hedge is a rival ballot. So the client first finds out which case it is in (40fc70d):

1. A link reports one late call in each hedge delay, and that call also asks the next replica.
2. If the hedge is answered in less than half the time that the first node has had, that node is a suspect, and all of
   its calls move at once. The rule compares two nodes, so it has no constant that suits only one network.
3. A suspect is cleared by a probe, never by a caller. The probe is a read of an unused slot, which takes a majority;
   a node that is cut off would answer a ping.

The hedge delay is three medians, and at least 5 ms. Two sick nodes of five would drag any higher quantile along.

The peak workload for 13 s, with the fault at 2.5 s and its end at 7.8 s; five nodes and the load on 12 cores of a quiet
virtual machine, with a second such cluster on 12 others. Both clients ran against the same nodes (51b4d88),
alternately. Each cell is the proposals' p99 over the five seconds after the event, in ms, for three runs, and then the
longest wait of any. `verdict bench peak-pause --go-client` and its siblings run these stories at greater length.

| | first client | this one | this one, on the return |
|---|---|---|---|
| no fault | 7.3, 5.5, 4.5; 16 | 2.9, 2.8, 2.7; 9 | |
| one killed | 5.1, 4.6, 4.3; 22 | 3.5, 3.4, 3.7; 11 | 3.9, 4.4, 3.8; 14 |
| one frozen | 1,005, 1,004, 1,004; 1,012 | 3.4, 3.4, 3.5; 11 | 3.1, 3.0, 4.0; 10 |
| one cut off | 1,006, 1,005, 1,005; 1,011 | 4.3, 3.8, 4.5; 14 | 4.3, 4.6, 4.4; 12 |
| one disk at 200 ms | 8.5, 4.9, 4.8; 24 | 3.0, 3.0, 2.8; 6 | 3.2, 2.9, 2.8; 9 |
| two killed | 6.1, 6.0, 5.8; 26 | 4.4, 4.2, 4.7; 18 | 5.8, 6.6, 5.6; 15 |
| two frozen | 2,004, 2,004, 2,004; 2,011 | 4.7, 4.2, 4.6; 22 | 3.3, 3.1, 3.5; 9 |
| two cut off | 1,008, 1,009, 1,008; 2,011 | 5.1, 4.4, 5.4; 17 | 4.5, 4.2, 4.7; 10 |

The worst is 2.4 times the healthy p99, when two killed nodes return. No request was missed or wrong. The cuts send all
peer traffic through proxies, which is part of their figures.
[The comparison](the-main-job-step-by-step.md#each-way-for-nodes-to-fail) has this table for a later commit.

**Wrong guess:** that a slow disk would need the client's help. The first draft's probe carried the node's flush time.
But a proposer needs any three votes and not its own, so a home with a slow disk stays fast, and we dropped the field.

**Other settings**, three runs each, with one node frozen:

- Replicas 30 ms apart, where a healthy proposal takes 32 ms: p99 was 64 ms in each run, against 1,065 with the first
  client. That is the two round trips of any replica but the home. The longest wait was 223-225 ms: a hedge delay, the
  scout's round, and the moved call's own. **So "no wait over 100 ms" holds only where a decision takes under about 15
  ms.**
- 256 callers in a closed loop: p99 was 9.0-9.5 ms, and the longest wait 22 ms. With 1,024 we did not measure a fault;
  there the longest wait is 56-65 ms with none.

## Who chooses the stand-in

Each client has its own suspects, and a false suspicion sends its proposal to another replica than its rivals'. So we
tried letting the next node forward such calls by its own view, instead of serving them (one line in `choose`; not
committed). Forty separate clients raced on 100 slots a second, six runs of 3 s:

| | ballots a slot: home alive | dead | frozen | p99 when frozen, ms |
|---|---|---|---|---|
| the client chooses | 1.00-1.01 | 1.00-1.01 | 1.00-1.03 | 3.0-6.8 |
| the next node chooses | 1.00 | 1.00 | 1.01 | 7.0-7.8 |

On a machine with twice or three times as many runnable threads as cores, where false suspicions are common, forwarding
did merge better: at most 1.07 ballots a slot against 1.22. But when it matters, the node has to learn of the failure
for itself, at the callers' expense. We kept the client's choice.

That race also had single waits of 64 to 83 ms in half the runs. A client that wins one race in forty has few samples,
the first was taken on a cold connection, and the estimate moved by 3% a sample. Its first steps are now long (22226ff),
and in three more runs the longest wait was 8.7 ms.

## A suspect that is also frozen

On five one-core machines near their limit, one run of `peak-pause` in three had calls that waited 3.0 s, which is
exactly when a silent connection is given up. By reading: a busy cluster makes suspects of healthy nodes too, calls then
go to a suspect as a last resort, and a hedge cannot convict a node twice. So those calls left one at a time. The first mend
moved all late calls from a node that had been silent for a second while others answered; the run was not repeated. Since
`fdcbd46` a suspect can be convicted again, which needs no rule of its own.

## Nodes that are only half sick

A frozen node is easy to convict. We also tried nodes that keep answering: the peak for 14 s, five nodes and the load on
one 8-core virtual machine with a fast disk, one run each, just before 4253347. Proposal p99 in ms over the whole run,
and then the longest wait.

| node 0 | Go client | plain HTTP, to a random node |
|---|---|---|
| healthy | 1.1; 4 | 1.2; 9 |
| frozen for 100 ms of every 500 | 1.6; 8 | 67; 105 |
| frozen for 50 ms of every 100 | 1.6; 8 | 45; 54 |
| its links lose 2% of packets (`peak-bad-link`) | 1.9; 8 | 520; 1,002 |
| its links take 5 ms each way (the same) | 2.1; 14 | 22; 27 |
| killed, then replaced (`peak-replace`) | 1.4; 7 | 1.5; 6 |
| replaced while it runs | 1.2; 7 | 1.4; 10 |

The client hides them all. Plain HTTP cannot: a fifth of its requests enter by the sick node itself. With slow links,
steering the other nodes' requests away from that home might halve the 22 ms. We did not build it, because rivals would
then disagree about the home wherever replicas are far apart by design.

## Distance, and the rules that went

The [rewrite](the-go-clients-backlog.md#the-rewrite) kept this design, and added a ping a second. The least of 16 pings is
a node's distance, so load does not pass for it. It ranks the replicas, and no answer is late within three such round trips.

`verdict bench SCENE --deployed --go-client`, just after `7dd2454`, three clusters at once on ten cores each; proposals, in ms:

| | p99 | longest wait | |
|---|---|---|---|
| `regions`, 9 s; the nearest majority is 30 ms away | 35.5, 36.7, 35.2 | 44, 44, 44 | 1.000 ballots a slot |
| `regions-power-loss`, 18 s: the five seconds after it | 219, 234, 222 | 502, 407, 398 | |
| `regions-cut-off`, 24 s, one run alone: the same | 624 | 696 | the client before: 1,545 and 1,674 |

After that a caller in the second region waits 125 ms, which is two round trips to its nearest majority.

Each rule was switched off in turn, against the simulated nodes of the client's tests or, where they showed nothing, real ones.

| without | |
|---|---|
| hedging | two frozen nodes cost 2.1 s, against under 30 ms |
| sparing a replica that is itself stalled | when all disks turn slow, 631 of 10,000 calls leave their home and need two phases, against none |
| sparing a node that has won a later call | one slow slot makes a suspect; shown only by a unit test |
| keeping probes far apart for a node that relapses | `peak-bad-link`: p99 of 13.2, 13.5 and 5.9 ms, against 13.5, 13.5 and 13.1 with it. **Dropped** in `96321bc`. |

**Found by the simulator:** after an outage the median is that of the calls that sat it out, so a node that then froze held
calls for 2.8 s. The hedge delay is now 500 ms at most, plus the distance (`92c58c0`).

## Behind the proxy

At `f59ddde` the proxy added -0.1, 0.8 and 1.2 ms to the Go client's p99, where 1 is allowed, and one wait in an earlier run was 112 ms, where 100 is.
A profile of it at the peak is flat: 38% system calls, 15% the scheduler, and 17% the handler with the Go client in it. Three things were changed.

- It never made [room for descriptors](runtime-settings.md#room-for-descriptors), as a node does. Its callers dial just when answers are late, and each
  doubling of the table stalls a process for 15 ms or more. That could explain the 112 ms, which we could not bring back.
- Its limit on connections hid them from `socket.Wrap`, so it made ordinary system calls (both `83a27a9`).
- Every request watched its caller's connection, which only a read that waits needs.

None showed above the noise by itself. On a disturbed machine the p99 was 22.2, 7.3 and 8.7 ms before the first two, and 12.1, 7.3 and 7.9 after.
Fewer threads lost clearly: 16, 29 and 14 with two, and 32, 29 and 33 with one.

**Wrong guess: the proxy's garbage collector.** It runs for 1 to 3 ms in every 1.5 s. The load generator's ran 12 times a second, and its pauses
counted as waits; it has had a ballast since `6b0a68b`. With that, the proxy added 0.33, 0.76 and 1.07 ms at `5abd433`, and
[0.52 to 0.98](#the-published-figures-of-the-proxy) at `48d326d`. What is left is a second HTTP exchange, with two more processes to wake.

## The commits behind the published figures

The proxy's cost was taken at `48d326d`, in six runs of `peak` in turn. The p99 was 2.74, 2.39, 2.27, 2.42, 2.63 and 2.34 ms through the Go client, and
3.26, 3.36, 3.25, 3.16, 3.45 and 3.29 through the proxy. The longest waits are of `d487638`, on a busy machine: 48, 62, 32, 23 and 33 ms in `peak-kill`;
22, 64, 48, 14 and 22 in `peak-pause`; 31, 85, 26, 22 and 25 in `peak-cut-off`.

At `c341ec9d` we tried to take the cost again, on a machine with a load average near 100. The p99 was 8.0, 7.4 and 2.7 ms through the Go client, and 16.6, 4.8 and 6.8
through the proxy. The load generator was itself up to 4.6 ms late, so that says nothing of the aim. The medians differed by 0.5 to 0.6 ms.

## The published figures of the proxy

`verdict bench WORKLOAD --deployed --duration 11s`, with `--proxy --http 1.1` or `--go-client`. Five nodes have a core each and
mutual TLS, and the load and the proxy share the rest. The aims are at most 1 ms more at p99 than the Go client, and no wait over
100 ms. Times are in ms, of [earlier builds](hiding-a-failing-node.md#the-commits-behind-the-published-figures), and no call was missed.

| `peak`, six runs in turn on an idle machine | p50 | p99 of proposals |
|---|---|---|
| the Go client itself | 1.1 to 1.4 | 2.27 to 2.74 |
| through the proxy | 1.6 to 1.8 | 3.16 to 3.45 |
| **added** | 0.3 to 0.5 | **0.52 to 0.98** |

That meets the aim with nothing to spare: [an earlier run](hiding-a-failing-node.md#behind-the-proxy) had 1.07. It includes the caller's own HTTP client.

| through the proxy, five runs on a busy machine | longest wait of any call |
|---|---|
| `peak-kill` | 23 to 62 |
| `peak-pause` | 14 to 64 |
| `peak-cut-off` | 22 to 85 |
