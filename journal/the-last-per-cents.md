# The last per cents of a decision, and why four cores are not four times one

**Problem.** [The rebuilt data path](the-rebuilt-data-path.md) aimed at four times the decisions of `d01b7dfa` on a core, and at three times that on four cores.
We profiled it once more and took the largest pieces that need no new design. **That gained about 5%, and a profile for releases 3% more. The aims are still missed.**

## Result

Five nodes with mutual TLS and a core each, in three runs of 8 s in turn on a machine of their own. No build has the profile. No answer was wrong or missed.

| thousand decisions a second | `d01b7dfa` | `8737f276` | by the medians |
|---|---|---|---|
| HTTP/2 | 28, 23, 28 | 93, 89, 96 | 3.3 |
| the same with rivals, reads and mixed sizes | 17, 17, 18 | 56, 54, 60 | 3.3 |
| batches | 42, 37, 44 | 92, 99, 95 | 2.2 |
| the Go client | 49, 43, 50 | 105, 112, 114 | 2.3 |
| the peak's p99, ms | 35, 8.3, 7.9 | 4.4, 4.0, 3.2 | 0.49 |

On another such machine, against the commit just before these changes:

| | `8d2f6ca0` | `8737f276` |
|---|---|---|
| HTTP/2 | 70, 89, 84 | 92, 92, 88 |
| batches | 75, 91, 82 | 93, 88, 93 |
| the Go client | 90, 108, 93 | 112, 96, 114 |
| p99 at 30,000 a second, ms | 283, 13, 68, 10, 71, 40 | 70, 96, 44, 13, 13, 34 |
| the generator's worst lateness in those runs, ms | 227, 25, 105, 14, 106, 48 | 106, 90, 83, 19, 16, 35 |

The medians rose by a tenth or more, but the ranges overlap. Two clusters side by side on the same cores took 118 and 113 µs. That 5% is the better estimate.

**The p99 at 30,000 missed its aim of 20 ms in two runs of three, for both commits.** In each such run the generator itself began calls late by about as much, mostly in the first two seconds.
We have not found why. An ordinary second has a p99 of 5 to 16 ms.

## Where the time went

`perf` on the nodes' cores, kernel included, flat out through the Go client before the changes. These machines have no counters of cache misses.

| | µs of 48 |
|---|--:|
| a replica's steps for other nodes' messages, of which the tables' filters 2.1 | 8.8 |
| decoding, locks and effects around those | 3.4 |
| prefetching for them | 3.5 |
| reading peers' frames, and the writes and answers that they cause | 3.5 |
| the flush: encoding 2.4, applying 2.1, the write and its sync 1.6, releasing 2.7 | 9.7 |
| the client's stream, the gate and the home's first step | 7.5 |
| checkpoints | 3.8 |
| digests | 2.6 |
| merges | 1.5 |
| the scheduler, timers, scrubbing, repair and the collector | 3.6 |

The cores were also idle for 3 to 8% of the time. HTTP/2 adds about 7 µs for its headers and for the hop to the home. In `/v2/batch` the hop costs the same, and decoding the JSON only 1.4 µs, so that was left alone.

## What each change gained

Per cent of a node's samples, from one profile of the two clusters side by side in HTTP/2. Runs in turn differ by a tenth, and cannot show so little.

| | before | after |
|---|--:|--:|
| the filters are asked about a run of slots at once (`runs.Set.Screen`); in a store with few tables | 1.8 | 1.6 |
| a call for another home looks for a known decision a run at a time | 1.7 | 1.2 |
| a checkpoint pauses between groups, and seldom within one | 4.3 | 3.3 |
| counting a vote, whose question is now prefetched; without the prefetch's own time | 3.1 | 2.4 |
| a slot's tag takes two multiplications side by side | 1.1 | 0.7 |
| the decoder moves an offset and not a slice | 1.3 | 1.0 |

The filters' share was 5.6% in a cluster that ran alone and so had more tables. We did not profile that case again.

## A profile for releases

Profile-guided optimization took 70.9 and 71.1 µs to 68.7 and 69.1 side by side, which is 3%. In nine pairs in turn it ranged from 8% better to 7% worse, with no gain on average. [An earlier series](batches-that-grow.md#what-failed) had shown 6%.

A cold build takes about as long with a profile as without, but shares no compiled package with a plain one. So a `default.pgo` would have `go test ./...` compile everything twice.
The profile is therefore `deploy/release/verdict.pgo`, which only releases, the image and the deployment guide use. The chart's tests run that binary.

## Four cores

| batches, thousand a second | | times one core |
|---|---|---|
| a core for each node | 81, 92, 100 | |
| four cores for each node | 206, 209, 216 | 2.3 |
| **four separate clusters at once,** a core for each node, together | 221, 262, 273 | 2.8 |

Clusters that share nothing but the machine also miss three times: each of their decisions took 67 to 84 µs, against 47 to 58 alone. Probably the 32 virtual cores share real ones, and they do share a cache and a disk.
So this machine cannot show the aim, and a node of four cores reaches four fifths of what it can show. Its profile has no contended lock. The flusher takes 16% of the node and each peer's reader 12%, where
one core is 25%. Twice the callers gained nothing, and nor did data in memory.

## What failed

| | |
|---|---|
| huge pages for the heap | 72.2 against 69.6 µs side by side when advised from the start, and no gain when collapsed later. Not taken: each fault would clear 2 MiB, and a node at rest would hold more memory. |
| applying a mark without reading its vote's name | 3.7% against 3.6%, for a second way through trusted code. |
| prefetching the memory that the next message is copied to | 0.75% against 0.78%. |

[The patch](the-last-per-cents-trials.diff) has the last two.

## Wrong guesses

- *"A prefetch hides a miss."* A good part of what the steps saved came back as time in the prefetches, which went from 11% of a node to 13%. Only fewer cache lines for a slot would help now.
- *"Some lock or single goroutine limits four cores."* The machine does, for the most part.
