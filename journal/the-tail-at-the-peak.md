# The tail at the peak

**Problem.** `verdict bench peak --deployed` had a p50 of 1.5 ms and a p99 of 5.5 to 7.7. With data in memory and `--http frames`
the p50 fell to 0.7 ms and the p99 stayed.

**Cause.** We logged every proposal beside the nodes' collections, slow flushes and [gaps between batches](batching.md). Of the slowest 1%,
nine in ten or more came in the run's first 0.3 s, while a gap was in force. The gap followed a smoothed round trip, which was read four
times a second. An idle link gives few samples, so that average remembers a busy moment for seconds: here, we suppose, the cluster's start.
After the first second the p99 was already 2.8 to 3.6 ms. So the fix helps the start of a load, and a long run gains less.

**Fix.** The round trip is read when it is needed, and is capped by the longest recent one, which each echo halves (`peer/detector.go`).

## What was tried

Each by itself, in runs of 6 s on a machine of 32 cores that ran nothing else. Times are in ms.

| variant | p50 | p99 | p99 after the first second |
|---|---|---|---|
| as it was | 1.7, 1.8 | 7.7, 7.0 | 3.2, 3.6 |
| no `SCHED_BATCH` | 2.0, 2.2 | 6.6, 6.7 | 4.9, 5.6 |
| a kernel time slice of 0.1 ms | 1.7, 1.7 | 6.6, 6.2 | 3.1, 3.3 |
| both | 1.8, 1.7 | 6.4, 6.8 | 3.7, 3.4 |
| one thread | 1.9, 1.6 | 6.7, 6.7 | 3.7, 2.9 |
| one thread, no `SCHED_BATCH` | 2.7, 2.0 | 7.6, 6.8 | 5.6, 4.3 |
| no collections in the nodes | 1.8, 1.5 | 5.8, 6.5 | 3.4, 2.9 |
| none in the generator | 1.7, 1.6 | 7.4, 6.4 | 3.5, 3.0 |
| no gap | 1.7, 1.5 | 3.3, 3.0 | 3.2, 3.0 |
| data in memory, `--http frames` | 0.7, 0.7 | 7.4, 6.6 | 1.3, 1.3 |
| the same with one thread | 0.7, 0.8 | 6.3, 6.6 | 1.4, 1.4 |

| cap on the smoothed round trip | p99 at the peak | p99 at 12,000 a second, 5 s | `flat-random`, thousands a second, 5 s |
|---|---|---|---|
| none, as it was | 7.5, 7.3, 5.5 | 11.6, 10.0, 12.1 | 82, 94, 101 |
| a quicker average | 3.1, 2.9, 2.9 | | |
| the longest of the last four | 3.1, 3.0, 2.9 | | |
| the last one | 3.1, 2.9, 2.9 | 14.9, 8.6, 9.9 | 90, 93, 93 |
| **the longest, halved by each echo** | 3.1, 3.2, 3.3 | 11.8, 10.9, 13.3 | 94, 96, 97 |
| no gap at all | 3.2, 3.2, 3.2 | 11.9, 10.8, 18.5 | 79, 80, 83 |

The gap earns its place on full cores. We chose halving since it needs one number, and one lucky echo does not end the gap of a busy link.

## Before and after

The two builds ran in turn.

| | before | after |
|---|---|---|
| `peak --deployed`, 10 s: p99 | 5.7, 6.6, 5.9 | 3.3, 3.3, 3.2 |
| `flat-random --deployed --http frames`, 8 s: thousands a second | 81, 66, 92 | 84, 85, 87 |
| `surge --deployed`: p99 | 11.1, 14.5, 10.2 | 11.7, 9.6, 8.7 |
| `peak --pin --tls --go-client --rate 30000`, 35 s: p99 | 18, 23, 14 | 97, 12, 14 |
| its p50 | 5.2, 6.2, 4.3 | 6.8, 3.8, 4.9 |
| the same on a busier host: p99 | 27, 147, 28, 21, 25 | 22, 19, 25, 25, 229 |
| its p50 | 4.8, 6.0, 6.6, 6.0, 7.1 | 7.3, 6.8, 9.0, 6.7, 7.8 |

**Open.** In the last row the new build is slower in every pair, but its runs also waited longer for the host's cores in every pair, so we cannot tell which it is.
The 147 and the 229 came from a slow first second, in both builds, whose cause is unknown. Separate machines, where the gap matters most, were not measured.

**Wrong guesses.** The stalls were about as long as a kernel tick, 4 ms, so we blamed two threads on one core. We also suspected collections, hashing and the races of 40 rivals.
