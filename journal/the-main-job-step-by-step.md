# The main job, step by step

Each step has an entry of its own; this one puts them in a row, and records the attempts on throughput that belong to no
other. Five nodes and the generator on 12 cores of a quiet virtual machine, `verdict bench peak` and `flat-out`, 5 to 12
s a run. Every run is shown. Only the rows of one block ran in turn on one machine, and machines differ by a third, so
compare within a block. These runs are without TLS, and end before [HTTP/2](serving-http.md) and the present flow control;
[the entry on batching](batching.md#a-core-for-each-node) goes on from there.

| commit | what it added | peak p99, HTTP (ms) | peak p99, Go client | flat out, HTTP (thousands a second) | flat out, Go client |
|---|---|---|---|---|---|
| `1b129bd` | the [baseline](baseline.md) | 7.4, 7.3, 6.0 | 8.0, 7.2, 7.0 | 21, 23, 24 | |
| `b6352d3` | [one flush](one-flush.md), [the stream](client-stream.md), [lean HTTP](serving-http.md), [fewer packets](batching.md#earlier-a-budget-of-writes) | 3.0, 2.9, 2.6 | 2.3, 2.3, 2.1 | 37, 47, 43 | |
| | | | | | |
| `b6352d3` | | 3.8, 3.5, 2.9 | | 35, 36, 41 | 49, 52, 57 |
| `dec74ba` | [a cheaper store](store-speed.md), messages off the heap | 3.4, 3.2, 2.9 | | 44, 46, 50 | 74, 80, 87 |
| | | | | | |
| `dec74ba` | | | | | 79, 67, 72 |
| `d74bb50` | probes from memory | | | | 73, 70, 77 |
| | | | | | |
| `0afb69d` | a stage's memory used again | | 2.4, 2.4, 2.6 | | 77, 82, 85 |
| `8b6874f` | ask only a majority (removed) | | 3.1, 3.4, 3.3 | | 85, 77, 84 |
| | | | | | |
| `1b129bd` | | 17.7, 10.3, 9.2 | | 17, 20, 20 | |
| `c7f4046` | all of it; etcd had 15.6, 14.5, 16.7 and 24, 26, 24 | 3.1, 2.9, 2.8 | 2.7, 2.4, 2.6 | 45, 50, 49 | 79, 77, 73 |
| | | | | | |
| `b3207e3` | | 3.1, 2.6, 2.6 | 2.4, 3.5, 2.5 | 55, 55, 60 | 88, 83, 96 |
| `903dbb3` | restructured, and [sketches](copying-what-was-missed.md), which cost a little | 3.1, 2.9, 3.1 | 2.5, 2.3, 3.2 | 61, 57, 52 | 83, 87, 75 |
| | | | | | |
| `1b129bd` | | 8.1, 8.3, 7.2 | | 18, 20, 22 | |
| `b02c7ef` | etcd had 11.7, 9.2, 7.8 and 26, 27, 28 | 2.7, 2.6, 2.5 | 2.6, 2.2, 2.3 | 44, 49, 65 | 73, 72, 99 |
| | | | | | |
| `1b129bd` | on a host that was busy at times | 45.5, 11.0, 12.5 | | 20, 17, 22 | |
| `83f35c7` | as audited; etcd had 28.2, 12.9, 14.3 and 28, 24, 31 | 3.6, 5.1, 2.9 | 2.5, 5.9, 2.3 | 51, 47, 63 | 80, 71, 90 |
| | | | | | |
| `1b129bd` | | 8.6, 7.6, 9.3 | | 19, 19, 21 | |
| `0b48197` | [a log of our own](the-cheapest-flush.md), new timers; etcd had 10.1, 9.1, 11.1 and 26, 29, 29 | 2.7, 2.5, 2.7 | 2.4, 2.4, 2.5 | 47, 50, 59 | 73, 73, 84 |
| | | | | | |
| `1b129bd` | | 12.1, 7.4, 8.5 | | 18, 22, 22 | |
| `12a4785` | etcd had 11.1, 9.3, 10.2 and 27, 30, 31 | 2.7, 2.5, 2.7 | 2.2, 2.2, 2.1 | 46, 57, 59 | 73, 83, 84 |
| | | | | | |
| `1b129bd` | | 8.8, 9.5, 8.2 | | 19, 21, 20 | |
| `3629457` | a new Go client, shedding by strain, [room to spare](batching.md#earlier-room-to-spare); etcd had 10.1, 8.4, 9.5 and 26, 28, 29 | 2.9, 2.6, 2.6 | 2.4, 2.3, 2.4 | 49, 56, 56 | 78, 80, 86 |
| | | | | | |
| `1b129bd` | | 7.9, 6.2, 6.9 | | 19, 23, 21 | |
| `d0cc3f8` | etcd had 9.7, 8.7, 8.3 and 30, 31, 27 | 2.5, 2.4, 2.6 | 2.3, 2.6, 2.2 | 54, 55, 56 | 84, 82, 77 |
| | | | | | |
| `6a7f34e` | before those three changes | 3.2, 2.8, 3.0, 2.8, 2.5 | 2.7, 2.5, 2.9, 2.4, 2.2 | 41, 44, 52, 59, 54 | 69, 68, 78, 86, 79 |
| `d0cc3f8` | no faster and no slower here | 3.1, 3.0, 3.5, 2.5, 2.6 | 2.5, 3.0, 2.7, 2.3, 2.3 | 45, 43, 60, 53, 52 | 73, 56, 86, 81, 76 |
| | | | | | |
| `1b129bd` | | 7.4, 7.0, 7.5 | | 21, 20, 22 | |
| `611dcb3` | [shedding sooner](admission.md#the-fourth-shedding-sooner), [new deadlines](retrying.md#earlier-room-before-the-deadline), [a frozen majority](handshake-storms.md#third-design-a-frozen-majority); etcd had 10.2, 8.8, 9.1 and 28, 34, 33 | 2.5, 2.5, 2.8 | 2.4, 2.4, 2.5 | 56, 58, 59 | 90, 88, 88 |
| | | | | | |
| `241a7a3` | before those three changes | 3.2, 2.6, 2.8, 2.5 | 2.6, 2.5, 2.3, 2.4 | 56, 57, 58, 44 | 85, 83, 85, 71 |
| `611dcb3` | | 3.0, 2.8, 2.8, 2.8 | 2.6, 2.6, 2.4, 2.5 | 57, 58, 47, 50 | 85, 86, 71, 67 |
| | | | | | |
| `241a7a3` | on a host that was short of processors during `peak` | 38, 5.0, 4.7, 2.8 | 15, 4.3, 4.1, 2.5 | 50, 50, 45, 50 | 78, 83, 65, 74 |
| `fe4c2cb` | with TLS, shedding as before | 26, 23, 5.3, 2.6 | 12, 18, 3.8, 3.9 | 55, 53, 47, 48 | 82, 80, 72, 76 |
| | | | | | |
| `1b129bd` | | 15.0, 8.7, 7.2 | | 21, 21, 21 | |
| `9c82caa` | the same service; etcd had 11.1, 9.7, 10.1 and 29, 30, 30 | 3.1, 3.0, 2.5 | 2.7, 2.5, 2.3 | 50, 55, 54 | 81, 82, 87 |

The changes since `241a7a3` were for overloads and outages. In the two blocks that set them against it the ranges
overlap in every column, so they show neither a cost nor a gain. The second block's `peak` says little: its first six
runs, four of them the new build's, had 12 to 38 ms, and the rest 2.5 to 5.3. In the first block the new build's median
p99 is about 0.1 ms higher, which four runs cannot tell from chance. No run of these four blocks missed a request.

Under faults `611dcb3` had a median p99 of 3.0 ms over HTTP and 2.8 through the Go client on `peak-kill`, and 4.4 and
2.9 on `peak-pause`; etcd had 1,008 and 1,014. That is a little better than `9c82caa` in
[the comparison below](#on-shared-cores-in-plain-text), which ran on another machine, where etcd and the baseline were slower at the
peak too.

## What stands between 3 and 4 times etcd

Flat out, the 12 cores are 93% busy, so the limit is processor time: about 25 µs a decision on each node. It would have
to fall by a fifth, and the profile has no peak left to take that from.

| share of a node | |
|---|---|
| 22% | the store's commit, half of it Pebble's memtable |
| 20% | the replica, half of it looking up and staging records |
| 12% | Pebble's flushes and compactions |
| 8% | socket calls |
| 6% | taking requests in |

Tried, after the store had been halved:

- **Asking only a majority for its votes** (`8b6874f`, removed by `c7f4046`). It spares a third of the messages and a
  fifth of the writes, so the guess was 15% more. It gave nothing that three runs could show. It did raise the p99 at
  peak by a third, and with one disk at 200 ms from 2.3, 2.6, 2.4 ms to 356, 330, 342. The two spare votes are what
  hides a failing machine.
- **Probes from memory**, and **a stage's memory used again**. Background repair was 8% of a saturated node's profile,
  and staging was most of its garbage. Both are kept, but the first showed no gain beyond the noise, and the second was
  not timed by itself.
- **Never storing a vote that is soon overwritten.** A mock-up bounded the gain at 6 to 13% of the store's share
  ([the store's options](store-speed.md#pebbles-options)).
- **Staging one batch while the last one syncs** was not built. The guess had been that the one flusher was the limit;
  the idle time says it is not.

What is left is a store that appends records in order and keeps only a hash of each name in an index. That replaces
Pebble's part, and its recovery with it.

### A second attempt

Just after `7dd2454` the profile was as flat, at 20 to 25 µs a decision on each node, with two of the twelve cores idle. A node
makes 1.95 writes for each decision: the vote, and then the decision over it. Four times etcd needs about half as much again.
So we bounded each idea before building it. `verdict bench flat-out --go-client --duration 6s` on 12 cores, in turn:

| | thousand decisions a second | |
|---|---|---|
| *On a quiet machine* | 72.7, 80.0, 69.5 | |
| Pebble applies a commit in the background (`5052c9f`), and goroutines share the rest of a flush (`272fbc3`) | 79.6, 75.1, 75.1 | 3% more |
| mock-up: a vote goes to the log alone, and only its decision to Pebble, the change log and the sketch | 85.8, 94.6, 79.4 | 17% |
| mock-up: only a majority is asked for votes | 84.2, 89.0, 88.2 | 18% |
| all of those, and no note of rival rounds | 102.8, 86.1, 101.3 | 31% |
| *On a busy machine* | 78.1, 77.0, 92.6 | |
| two seats of each group flush at most every 25 ms, so that vote and decision are one write (`272fbc3`) | 82.5, 78.9, 98.6 | 5% |
| *On a busy machine* | 83.9, 81.4, 78.8 | |
| huge pages for the heap | 73.1, 77.5, 76.2 | worse |

Single runs with 20 groups, four threads, `GOGC=400` or 4,096 callers gave 77 to 80, against 69 and 79; data in memory gave 89.
**Everything together stays short of the aim, so nothing was kept** (`330987b`). The two that count are dear. A vote that is
only in the log is missing from digests and copies, on which a catch-up's safety rests, and the checker does not run the store.
Asking only a majority gives up the two votes that hide a failing machine, which is what Verdict is for.

### A third attempt

[Commits that wait for Pebble](store-speed.md#commits-wait-for-pebble) keep most votes out of it, and leave digests and copies as
they were. With a cheaper cache, and no index for a small batch of writes (`212bc50`), that gave about a tenth. It does not show
against etcd: at `2f76873`, in turn on 12 cores, the Go client had 72, 81, 76 and 73 thousand a second, and etcd 26, 28, 27 and 25.
**That is still 2.8 times.**

Four other things were tried in throwaway builds, three runs each, on machines whose speed moved by a third between runs:

| | |
|---|---|
| asking only a majority, as in `8b6874f`, with and without a timer that asks the rest | Processor time for 1,000 decisions was 0.14, 0.18 and 0.11 s with it, and 0.15, 0.18 and 0.12 without the timer. The run after each, which asked all five but kept no note of rivals, had 0.16, 0.18 and 0.12. In the one quiet run at the peak it doubled the p99. |
| two or three threads for a node | 0.10 s against 0.10 to 0.13, and no steady gain in throughput |
| no gap between batches, in the node or in the client; no `SCHED_BATCH` | nothing that we could tell from the noise |
| [notices that wait](batching.md#notices-that-wait-and-other-attempts), at the peak on one core | p99 6.2 and 5.3 ms against 5.4 and 5.4, and slower reads |

The profile's largest entries are single loads and locks, each 2 to 4%: the filter, a group's maps, a link's queue. We take them
for misses in the processor's cache, as a group's state passes between six goroutines. A node on one thread needs 16 to 18 µs a
decision, against 20 to 26. Four times etcd seems to need groups that each stay on one core, which is another design of the node.

## The first comparison with HTTP/2

[The comparison](../docs/comparison.md) as it stood before the work on garbage and on the run queue. As deployed, at `c7e8b62`:

| | etcd 3.7 | Verdict, HTTPS | Verdict, Go client |
|---|---|---|---|
| `peak`, proposal p50, ms | 40 (30–66) | 2.2 (2.0–2.5) | 1.3 (1.3–1.3) |
| `peak`, proposal p99, ms | 3,115 (3,082–3,330) | 5.5 (4.9–6.7) | 2.5 (2.4–2.6) |
| `peak`, read p99, ms | 3,164 (3,119–3,369) | 3.4 (3.1–4.4) | 1.9 (1.8–1.9) |
| `peak-kill`, proposal p99, ms; two runs | 3,078, 3,092 | 24, 25 | 3.8, 5.7 |
| `flat-out`, decisions a second | 6,200 (5,300–7,000) | 26,800 (26,600–29,700) | 56,700 (51,200–57,900) |

On shared cores in plain text, at `9e85de2`:

| | etcd 3.7 | Verdict, HTTP | Verdict, Go client | aim |
|---|---|---|---|---|
| `peak`, proposal p50, ms | 4.7 (4.1–6.6) | 2.0 (1.7–2.3) | 1.5 (1.4–1.6) | |
| `peak`, proposal p99, ms | 12.3 (10.4–16.1) | 4.4 (3.5–6.2) | 2.7 (2.5–3.9) | 0.4 ×: met |
| `peak`, read p99, ms | 14.2 (12.3–18.8) | 2.7 (2.2–3.8) | 2.1 (1.9–2.9) | 0.3 ×: met |
| `peak-kill`, proposal p99, ms | 2,011 (1,111–2,014) | 5.1 (4.5–6.3) | 4.0 (3.9–5.0) | 0.02 ×: met |
| longest time with no decision, ms | 1,198 (1,096–1,419) | 5.2 (4.9–7.5) | 3.8 (3.4–5.7) | 0.1 ×: met |
| `flat-out`, decisions a second | 22,800 (22,500–25,800) | 36,800 (29,500–41,000) | 63,300 (62,900–69,500) | 1.5 × over HTTP: met in two runs of three; 4 × through the client: missed, 2.8 × |

At `893a446` the Go client's `flat-out` as deployed was an eighth lower, on another machine, and we suspected a loss.
In turn with `08e36e2`, the commit before that work, it is a gain. These are three runs of `verdict bench --deployed`:

| | `08e36e2` | `134a51e` |
|---|---|---|
| `flat-out --go-client`, thousands a second | 28, 41, 36 | 51, 48, 51 |
| `flat-out` over HTTPS | 23, 27, 21 | 27, 25, 31 |
| `peak-kill`, proposal p99, ms | 25, 35, 49 | 33, 26, 28 |

## The last comparison before HTTP/2

This is what the docs published until the server and the flow control were replaced. All of it is of those older designs;
[docs/comparison.md](../docs/comparison.md) has the present one. Set against etcd on its own machine, the Go client is where it was (2.8 times
flat out). Plain HTTP went from 1.8 times etcd's throughput to 1.6, and from 0.30 of its p99 to 0.35; the two builds did not run in turn.

### On shared cores, in plain text

    go -C bench run . compare --cpus 0-11 --plain --workloads peak:12s,peak-kill,peak-pause,flat-out:6s

Five nodes and the load generator share 12 cores of one virtual machine. The systems run in turn, three times each, and
every answer is checked; none was wrong. [bench/README.md](../bench/README.md) says what each is asked to do. `peak-pause` freezes a node. Measured
at `9c82caa`; the table gives the median and, in brackets, the range.

The *aim* is what we set ourselves beforehand, as a multiple of etcd's figure. The *baseline* is Verdict's own first
version.

| | etcd 3.7 | Verdict, plain HTTP | Verdict, Go client | aim | [baseline](baseline.md), HTTP |
|---|---|---|---|---|---|
| `peak`, proposal p99, ms | 10.1 (9.7–11.1) | **3.0** (2.5–3.1) | **2.5** (2.3–2.7) | 0.4 × etcd: met | 8.7 (7.2–15.0) |
| `peak`, read p99, ms | 11.3 (11.0–12.9) | **2.0** (1.7–2.0) | **1.9** (1.8–2.0) | 0.3 ×: met | 3.1 (2.7–4.4) |
| `peak-kill`, proposal p99, ms | 1,009 (1,008–1,018) | **3.3** (3.0–3.5) | **2.9** (2.9–3.2) | 0.02 ×: met | |
| longest time with no decision, ms | 1,110 (1,078–1,170) | **5.3** (4.0–7.9) | **5.7** (5.2–6.2) | 0.1 ×: met | |
| `peak-pause`, proposal p99, ms | 1,010 (1,008–1,011) | **5.8** (5.6–6.6) | **3.2** (2.9–3.3) | 0.02 ×: met | |
| longest time with no decision, ms | 1,063 (1,057–1,090) | **7.8** (7.1–9.4) | **6.3** (5.1–6.9) | 0.1 ×: met | |
| `flat-out`, decisions a second | 29,800 (29,100–29,900) | **54,300** (50,400–54,700) | **82,000** (81,000–87,300) | 1.5 × over HTTP: met; 4 × through the client: **missed**, 2.8 × | 21,000 (20,700–21,100) |

![How long a proposal waits at peak](comparison-peak.svg)
![The slowest 1% in each second, while a node dies and returns](comparison-kill.svg)

- `peak` ran for 12 s, `flat-out` for 6 s, and the two fault workloads for their whole 30 s.
- Neither system missed a request in any run.
- Such machines differ by up to a third from one to the next, so trust the ratios more than the figures.
- A wait counts from when the request was due, so it includes the load generator's own lateness. That is 0.4 to 0.6 ms
  at p99 with Verdict, and 1.3 to 2.1 ms with etcd, which leaves the generator less of the cores.
- A plain HTTP request that is sent to a frozen node waits for the caller's own timeout, here 1 s. So on `peak-pause`
  the p99.9 over HTTP is 1,003 ms. Through the Go client the longest wait was 12 ms.

### What a race costs, and TLS

`verdict bench WORKLOAD [--go-client]` on 12 cores, 6 s a run, at `fe4c2cb`, whose service is that of `9c82caa`.
Proposal p99 in ms, three runs each. Every run took 1.00 [ballots](../docs/concepts.md#a-decision) a slot, so no round of Paxos
was wasted on the race.

| | plain HTTP | Go client |
|---|---|---|
| `no-racers`: 4,000 proposals a second, each on a slot of its own | 2.6, 2.8, 2.6 | 2.6, 2.5, 2.3 |
| `forty-racers`: the same rate, forty on every slot | 3.2, 2.8, 3.0 | 2.5, 2.5, 2.7 |
| `forty-racers-kill`: those, while a node dies | 3.4, 3.1, 3.4 | 3.2, 3.4, 3.2 |
| `thousand-rivals` on one slot | 8.4, 6.0, 6.6 | 3.1, 3.4, 6.1 |
| `peak` | 3.0, 3.0, 2.9 | 2.5, 2.7, 3.4 |
| `peak --tls`, with connections kept | 2.6, 2.8, 2.9 | 2.4, 2.6, 2.5 |

A run of `thousand-rivals` has only a handful of races, so one slow race sets its p99. At `d0cc3f8`, on another machine,
HTTP had 3.9 to 5.6 and the Go client 5.9 to 14.

### Each way for nodes to fail

The peak through the Go client for 13 s, with the fault at 2.5 s and its end at 7.8 s, at `fe4c2cb`. Proposal p99 in ms
over the five seconds after each event, three runs each. No request was missed.
[Another entry](hiding-a-failing-node.md) says how the client does it.

**The machine's host was short of processors during much of the first two rounds,** as the row with no fault shows. It
was not during the third, so the last figure of each cell best shows what the fault itself costs.

| | after the fault | after its end | longest wait of any run |
|---|---|---|---|
| no fault | 20, 9.2, 2.3 | | 41 |
| one killed | 3.3, 11, 3.5 | 11, 17, 4.2 | 31 |
| one frozen | 18, 12, 3.1 | 14, 3.9, 4.2 | 29 |
| one cut off | 4.0, 16, 3.9 | 4.5, 14, 5.1 | 34 |
| one disk at 200 ms | 15, 2.8, 2.4 | 13, 2.6, 2.8 | 61 |
| two killed | 25, 9.0, 4.8 | 34, 16, 6.3 | 88 |
| two frozen | 32, 4.8, 4.6 | 19, 5.9, 5.2 | 54 |
| two cut off | 4.9, 8.0, 5.6 | 5.8, 16, 7.1 | 31 |

At `d0cc3f8`, with no fault at 2.5 to 2.7 ms, one run with two cut off had 45 ms, for a cause that we do not know.
Where nodes are cut off, their links run through proxies in the load's own process. With *all five* disks held to
20 operations a second, the older `e5df0d1`
[held the peak at a p99 of 0.7 s](the-cheapest-flush.md#measured).

### At twice capacity

Five nodes share two cores (`taskset -c 0-1 verdict dev`), and the load has six others, on a machine that was doing
other work. Capacity is `verdict bench flat-out` for 3 s; then comes `no-racers --rate R --timeout 1s` for 6 s at twice
that. Decisions that were answered in time, as a share of capacity, with the two builds in turn:

| | Go client | plain HTTP |
|---|---|---|
| `185cede`; the last three over HTTP `fe4c2cb` | **117, 120, 119%** | **75 to 96%** in eight runs, median 90 |
| `241a7a3`, before the nodes [shed sooner](admission.md#the-fourth-shedding-sooner) | 111, 116, 140% | 39 to 80%, median 63 |

Calls that are still waiting at the end get a seventh second, which can add a sixth to the Go client's share.

**Over HTTP half of the runs meet the aim of 90%.** Refusing the other half of the load takes a tenth of the cores. Calls
that are let in wait about 160 ms. This generator opens a connection for each waiting request and ignores `Retry-After`.

**With TLS, HTTP keeps a tenth or less,** since every new connection needs a handshake, and it had not recovered 6 s
after the load fell to half of capacity. At four times capacity plain HTTP keeps about 5%. Callers that may outrun a
cluster should bound their connections, or use the Go client.

### On five one-core machines

These figures are older still.

Five two-core virtual machines with one core switched off, and the load on a sixth, at `d0cc3f8`; three runs in turn.
Their network runs through tunnels on that one core. `peak` ran for 8 s, `flat-out` for 6 s and the faults for 30 s.

| | etcd 3.7 | Verdict, Go client | Verdict, plain HTTP |
|---|---|---|---|
| `peak`, proposal p99, ms | 119, 87, 174 | **16, 17, 14** | **23, 23, 23** |
| `peak`, read p99, ms | 165, 122, 238 | **14, 24, 13** | **16, 16, 15** |
| `peak-kill`, proposal p99, ms | | **23, 22, 19** | |
| longest wait of a proposal, ms | | 67, 69, 46 | |
| `peak-pause`, proposal p99, ms | | **21, 21, 21** | |
| longest wait of a proposal, ms | | 81, 60, 64 | |
| `flat-out`, decisions a second | 11,700, 15,200, 14,300 | 28,900, 32,100, 32,100 (2.2 ×) | 15,300, 15,500, 15,500 (1.1 ×) |

- Nothing was missed, except flat out over HTTP: 227 and 143 requests in two of the runs.
- **Such machines vary, and these were good ones.** At `12a4785`, on five of which one lost a fifth of its core to its
  host, the p99 at the peak was 0.4 to 1.2 s for etcd and 21 to 27 ms through the Go client, and plain HTTP missed
  thousands of requests in two runs of three. We have not shown that it would now hold there. Each waiting request needs
  a connection and two packets of its own, which etcd's gRPC client does not, so prefer the Go client or the
  [batch call](../docs/clients.md) on one core. [The entry on batching](batching.md#earlier-a-budget-of-writes) has the attempts.
- We did not run etcd under faults here. At `f5e3817`, on other such machines, its p99 was 2 to 5 s.

## Wrong guesses

- *Asking only a majority will give 15% more.* It gave nothing, and a slow disk then showed in the p99.
- *The one flusher is the limit.* The processors are. We guessed so twice, since it is busy 80% of the time.
