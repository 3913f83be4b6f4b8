# What `serve` sets in Go's runtime

All runs are of five node processes under `verdict bench`, alternating, on a machine that was running other work (load
average 50-90). Small differences mean nothing there. `GOMAXPROCS`, `GOGC` or `GOMEMLIMIT` in the environment override
these settings.

## At least two threads, even on one core

We were looking for fewer threads, since the scheduler's spinning was 30% of the profile. On 12 cores, 2 or 4 saved 4%
of the processor time and no wait. But the run with one thread had a p99 of 119 ms, and one is what Go picks on a
one-core machine.

Each node pinned to a core of its own, `peak --duration 6s`, at 7bb25cb with `BATCH=1`:

| GOMAXPROCS | proposal p99 in three runs, ms | median p50 | µs of node time a request |
|---|---|---|---|
| 1 | 113, 86, 89 | 2.13 | 317 |
| 1, with GOGC=400 | 65, 74, 83 | 2.08 | 295 |
| 2 | 11, 38, 14 | 1.89 | 351 |
| 4 | 10, 13, 29 | 1.67 | 321 |

The likely reason, which we did not isolate: with one thread, Go looks at the network only when it has nothing else to
run, or every 10 ms, and a flush holds the thread until it is taken back. With more, the kernel chooses. Four costs no
more than two, we thought, and leaves a thread free when a flush and a compaction hold one each.

**It does cost more, in an overload.** The kernel sets a thread aside for milliseconds, often while it holds a group's lock, and
each other thread then runs into that lock. On two cores that was part of [a collapse](admission.md#the-collapse-on-two-cores), so
`83e3386` made the least two. On one core each, `verdict bench surge --deployed` then had a p99 of 242, 203 and 206 ms, against 186, 332
and 701 with four, side by side. Without that commit's other change two had been the worse: 3,688, 370 and 458 against 2,757, 293 and 291.

## 64 MiB more room for garbage

A node's live heap at peak was 17 MB, so Go collected every 1.3 s, for 2 to 15 ms (`GODEBUG=gctrace=1`). That is up to
1% of the time on each node that a proposal passes through. A *ballast*, one large allocation that is never touched,
makes the heap look larger and collections rarer.

| | collections in 20 s of peak | resident, MB | flat out on one core each: µs a decision |
|---|---|---|---|
| default | 20 | 94 | 188, 200 |
| 64 MiB of ballast | 5 | 155 | 181, 182 |

`GOGC=400` saved as much (149 µs against 165, in other runs) and was rejected, since it multiplies a heap that is large
just when the node is in trouble. `GOMEMLIMIT` needs a figure for a machine that we do not know. **The gain in p99 is
reasoned, not shown:** it was within this machine's noise (5.1 ms without, 6.0 with, one run each).

### Four times the room, on one core

With `net/http` a node makes more garbage, and the p99 of `verdict bench peak --deployed` stayed above its aim of 0.3 times
that of `9d2984a`: 9.1, 6.9 and 7.8 ms at `b5de5c7`, against 16.9, 18.0 and 17.6 in turn. The medians were 1.9 to 2.2 against 9.1 to 9.5.
With the nodes' collector off it was 4.5 and 4.2 ms, against 8.6 and 6.4. So `35ad33b` set `GOGC` after each collection, for at
least 256 MiB of room.

| p99, ms | 64 MiB | 256 MiB |
|---|---|---|
| on quiet cores of a busy machine | 9.4, 6.9, 6.8 | 5.3, 4.9, 6.5 |
| on an idle machine | 8.7, 7.6, 8.0 | 14.6, 8.3, 5.5 |
| resident, MB | 164 | 296 |

The second row did not bear the first out, and the memory is a sure cost, so `219d119` removed it. More and longer runs might
decide otherwise.

The proxy has the same ballast, and there the gain shows: `peak --deployed --proxy --http 1.1` had a p99 of 5.9 and 6.5 ms
without, and 3.8 and 4.1 with it and a node's other settings, in turn. [The ballast alone](../docs/clients.md#the-proxy) gave 3.1 to 4.1.

## What the tail on one core is made of

We logged each proposal that took over 4 ms beside the nodes' collections, tables and slow syncs. A node's core is about 80% busy
at the peak, so anything that takes it for a millisecond reaches the slowest 1%. All runs are of `verdict bench peak --deployed` on
an idle machine, 10 s each unless it says otherwise, and each row's builds ran in turn.

| p99, ms | without | with | |
|---|---|---|---|
| the cache of writes as bytes (`6293dc4`), and [commits that wait](store-speed.md#commits-wait-for-pebble) | 10.9, 7.1, 7.4 | 6.2, 5.6, 5.7 | kept |
| then no collector at all | 6.2, 5.6, 5.7 | 5.9, 4.3, 6.6 | |
| a ballast for the load generator (`6b0a68b`): its own lateness at p99 | 0.69, 0.63, 0.71 | 0.46, 0.42, 0.49 | kept |
| logs written beforehand, so that they never grow; both with a ballast of 256 MiB | 5.9, 6.6, 5.8 | 6.0, 5.8, 5.6 | not kept |
| `GOGC=1000`, which is about 200 MiB of room; 15 s | 6.6, 6.1, 5.8, 7.2 | 6.8, 7.1, 7.1, 10.4 | not kept |
| one thread | 6.2, 5.6, 5.7 | 8.1, 7.2, 6.8 | not kept |

- **What a collection costs is the live heap's pointers, and not the garbage.** The cache of 25,600 records was two thirds of all
  live objects. As bytes it is not scanned, and marking takes about 4 ms of the core, where it took 6 or more. What is left is spread over 200
  groups' buffers. After that, switching the collector off gained nothing that three runs could show, and neither did more room.
- **Less garbage was not worth pursuing.** Most of it is `net/http`'s, and no one place of ours makes more than 5%, once the logs have grown.
- **The generator collected twenty times a second,** on a heap of a few megabytes. Its ballast serves every build and etcd alike,
  and left the p99 of `9d2984a` where it was.
- **What remains** is the first quarter of a second, the writing of a table, and syncs that are slow on all five nodes at once,
  since they share one disk.

At `2f76873` the p99 was 6.6, 6.1, 5.8 and 7.2 ms over 15 s, against 18.2, 17.5, 16.6 and 17.6 for `9d2984a`: 0.36 times, and the
aim is 0.3. On a machine that was a quarter slower, `d487638` had 9.2, 9.8, 10.5 and 8.8 against 19.8, 20.4, 20.2 and 20.0: 0.47 times.

## Memory that grew with the cluster

An idle node had 35 MiB among 5 nodes and 43 among 1,000, in the mean. We put that down to the larger map. **Wrong:**
the map of 1,000 nodes takes 0.2 MiB. There were three causes, and the mean hid the largest.

1. **In some nodes the ballast was resident, all 64 MiB.** Parsing a large cluster file brings on a collection. If the
   ballast then begins in pages that this has freed, Go clears the whole of it. Of 40 nodes with that file, 37 had 7 MiB
   of their own and three had 69. It is now set first (`b256bad`): none of 40.
2. **A quiet node kept its garbage**, since with that much room it never collects. It now collects, and gives the pages
   back, after five seconds in which it has allocated under a MiB. That took a fresh node among 1,000 from 8.1 MB of its
   own to 5.5, against 5.2 among five.
3. **Links that close leave garbage and allocate nothing**, so that rule missed them: half a minute after a load, a node
   among 250 still had 1.7 MiB more than one among five. A fall in the number of goroutines now counts too (`4e8cbe8`),
   and the two were within 0.1.

## Room for descriptors

Linux doubles a process's table of descriptors as it fills, and in a process with threads waits for a grace period each
time. A loop of `dup` stalled for 16, 36, 24, 20 and 16 ms at descriptors 256, 512, 1024, 2048 and 4096. An open-loop
client opens connections just when answers are late, so this would turn a small stall into a large one, once for each
size. `socket.MakeRoom` grows the table at the start, in nodes and in the load generator. Its effect on p99 was not
measured apart.

## Wrong guesses

One is told at the top: that the gain would be in fewer threads.
