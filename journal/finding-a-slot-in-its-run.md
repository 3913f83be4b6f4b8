# Finding a slot in its run, and what is left between replicas

**With 20 groups a node, flat out, the rate rose by a sixth, and with 5 it doubled.** With the 200 of a cluster of five it did not change. The runs are made as in [reusing runs](reusing-runs.md).

## The problem

Earlier trials had found 20 groups up to 14% cheaper than 200, which spoke for sharing state among groups. This time they were a sixth slower. That matters, since a node of fifty has 20 of the default 200.

A replica walked its list of slots in runs for each name and each bit. A word with a bit for each tag spared it that only while the list was short. Beyond 512 slots the rest went in single messages,
and each of those walks the list about six times. So a node that fell behind became slower. The walk took 6% of a node with 20 groups, and single messages 14 to 16%, against 2 to 4% with 200.

## The change

The list has one byte of each tag beside it, which `bytes.IndexByte` searches. The limit is now 2,048 slots, at which a search meets eight wrong ones.
A map for long lists, as in `byslot.Table`, was not built: the list is packed at each flush, and the checker's lists would never be long enough to drive it.

| flat out, thousand a second | before | after |
|---|---|---|
| 200 groups, in turn | 159, 161, 183 | 167, 186, 177 |
| 20 groups, in turn | 164, 136, 153 | 182, 162, 191 |
| 5 groups, under `perf`, a few minutes apart | 77, 77 | 145, 152 |

The search now takes 0.6% of a node with 200 groups, and 3% with 20.

## What else was tried

Each figure is a share of a node's samples flat out, unless it says otherwise.

| | without | with | |
|---|---|---|---|
| a gap between batches that grows with the traffic, to about 1.7 ms: writes to sockets | 6.7, 6.6, 6.6 | 5.4, 5.4, 5.5 | not kept |
| its rate, thousand a second | 146, 154, 163 | 159, 153, 151 | |
| 1 ms of timer slack for Go's monitor thread: that thread; the same at 30,000 a second | 3.6; 8.3 | 1.2; 2.3 | [it needs a privilege](a-node-works-in-rounds.md) |
| 0.3 ms for all threads, through `syscall.AllThreadsSyscall`: the same | 3.6; 8.3 | 2.3; 5.2 | not kept |

The gap was `denseGap` times the traffic over three times `denseRate`. It would lengthen every call above 40,000 a second, to save 1%.
The slack was run once. That for all threads makes every timer late, and is refused to a program that is linked with cgo, so the tests would not run what is released.

## What stands in the way

- **State shared among groups has nothing to gain.** With the search mended, 20 groups are as fast as 200.
- **One mark for a run** could save little outside the store. Taking in all votes and marks is 3% of a node, and collecting and releasing flushes as much again, without their writes.
- **The profile is flat.** At 180,000 a second the store takes 43%, the kernel's sockets 9%, Go's scheduler and its monitor 8%, and TLS 3%. Of the host and the core only `Run.Decode` takes 2%, and two rounds of prefetching 1.4% each.
  The scheduler's share is 5,500 switches of threads a second. It was 3% under `flat-mixed` with the data in memory, so probably each sync costs several.
- On this machine the first use of a page takes a further 5 to 16% of a short run.
