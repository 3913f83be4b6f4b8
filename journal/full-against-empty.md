# Timing a full store against an empty one

The aim is that 50 million slots make a proposal's p99 at most 1.5 times that of an empty store, compactions included.
Our last figure was 1.8, and said little: the two were [taken 40 minutes apart](fifty-machines.md#the-second-visit), on
machines that were slowing down.

## The method

This section was committed before the fifty machines were started.

A second, empty cluster runs on other ports of the same machines and disks, and the two take turns. In every 58 s the
empty one gets the peak for 14 s and the full one for 40 s. **The one that waits is frozen** with SIGSTOP. So a
compaction or a scrub of the full store can neither finish unseen nor slow the empty one. A cluster wakes 1.5 s before
its load, and is frozen 0.5 s after it.

Thirty turns make the 20 minutes. The page cache is dropped first. In the full store's turns alone, another machine
makes 600 reads and late proposals a second on the oldest slots. One `verdict bench` for each cluster runs throughout,
both on one machine, with phases of rate 0 between the turns.

**The result is the ratio of the two p99s that they print,** over all proposals of the first run. No turn is left out,
and there is no second try.

| also considered | why not |
|---|---|
| both under load at once | They share every disturbance, which is the attraction. But the empty one would wait for the full one's compactions, and both would be slower than either alone. |
| turns with nothing frozen | The scrub, and the end of a compaction, would fall in the other's turn. |
| the empty store before and after | The hosts' speed changes within a minute. |

## Five machines first

Five machines with 20 groups and 5 million slots hold what each of the fifty holds, and 300 slots a second are their
share of the peak. These are all the runs, on `6a7f34e`, in five or six turns of a minute:

| | full: p50, ms | p99 | p99.9 | empty: p50 | p99 | p99.9 | ratio of p99s |
|---|---|---|---|---|---|---|---|
| with cold slots, asked for from the same load machine | 3.8 | 9.1 | 15 | 3.6 | 6.9 | 10 | 1.31 |
| without | 3.5 | 6.4 | 11 | 3.4 | 5.6 | 8.4 | 1.15 |
| ten times the load: each node compacted two or three times | 4.4 | 7.5 | 13 | 4.4 | 7.2 | 10 | 1.03 |
| straight after a restart of all five | 3.2 | 5.3 | 7.9 | 3.3 | 5.6 | 8.5 | 0.94 |

Waking leaves no trace: the first second of a turn is like any other. We had meant to mend the store's tail, found
little to mend, and changed nothing. A compaction doubles the p99 of its own few seconds. The first row's worst
stretches came while the host took a third of the load machine's time.

**Wrong guess:** that a spike of 10 to 25 ms, every 120 s and only in the full store's turns, was Go's periodic
collection of a larger heap. A trace showed collections of under 10 ms, at other times, and the spike kept its phase
through a restart of every node. It belongs to the machines or the rig, and with a cycle of 60 s it always struck the
same cluster. That is why the cycle is 58 s.

## Fifty machines

On `3629457` the p99 was **10.76 ms full and 10.06 empty, a ratio of 1.07**, over 5.0 and 1.7 million proposals. The
floods before it had brought the store to 68 million slots. Every node compacted, in three of its turns on average, and
wrote some 365 MiB of tables.

[The plot of the turns](../docs/performance.md#waits) shows what had misled us. Within the half hour the p99 of a turn's
median second ranged from 6 ms to 15 in each cluster, and followed the time that the hosts took, with a correlation of
about 0.95. The empty store's worst turn was 2.6 times its own best. Neither store met the aim of 10 ms over the whole
run. The full one's median second had 8.5.

Four more turns on `d0cc3f8` gave 10.4 ms full and 19.7 empty, which is no more a gain than 1.8 was a loss. One of the
empty store's turns was slow while the host took the load machine's time. So four turns are too few.
