# Comparing replicas under load

**Replicas leave the last few seconds out of a routine comparison, and sum the set hash in the processor's AES registers.** Digests and repair
went from 24 µs a decision, over five nodes, to about 3.5.

## The problem

A profile of five nodes flat out had 15 µs in digests, and 9 in repair and the scrub. Each replica hashed a record three times, and stretched it to 2 KiB for the
[set hash](bugs/colliding-digests.md). And under load every probe found a difference, so it led to a fetch of decisions that were already on their way.

## The digest

Equal hashes must mean equal records, even for values that a caller chose. A range of names must also be cut out one day without a long pause.

| | why not, or why |
|---|---|
| A short sum under a secret key | The cheapest, and 16 bytes would fit every table. But the nodes share no secret, least of all those with old data, and a change of key means reading every record beside the writes. |
| No digest: follow every peer's change log by its hashes | 64 bytes a decision arrive at each node. A replica without a cursor would scan, unless cursors passed from one replica to another, which is a new argument for safety. |
| A random salt in each proposal | Every record grows, and old ones have none. |
| A set hash for each table and group | With its sketch it is 14 kB, and each merge would hash every record again. |
| **The same set hash, made faster** | No format changes. All the sums are linear, so a range is summed once, ahead of its cut, and then subtracted. |

Only the last was built. Each gain by itself, on a busy AMD EPYC (`go test ./internal/store/iblt -bench .`):

| | ns a record |
|---|--:|
| set hash, through the library's counter mode | 1,330 |
| in assembly, one block an instruction (AVX2) | 265 |
| four blocks an instruction (AVX-512) | 84 |
| that, with SHA-256 and the sketch | 530 to 570 |
| and the sketch added word by word | 380 |

In a running node the sketch still missed the cache. A prefetch of all its cells cost what it saved. So a second's decisions are added at once, which took the
sketch from 1.1% of a node's profile to 0.4%. The figure of 3.5 µs is the share of these functions in one profile of five nodes at 72,000 decisions a second, without the scrub.

Other processors, such as ARM, still use the library. A vote is now hashed only if it is still undecided when somebody compares.

**A wrong guess:** that the sketch was slow for its cache misses alone. The compiler keeps no array in registers, and a cell's sum is one.

## What is in flight

A proposal bears the time at which it was made, and that is the same on every replica. So the sums keep each recent second apart, and a probe names a second, two to three seconds ago.
Both ends leave out the records from then on. The rest, the *ripe* records, are equal in a healthy group at any load, so the probe is the whole exchange. The caller's cursor moves to
just before the first write that was left out. A catch-up, and a copy that a deletion waits for, still ask for everything.

No answer rests on the clock. Whichever records the source leaves out, the cursor stays before them. Clocks that differ by more than two seconds cost what every probe used to.

A cursor may now pass a vote that the caller lacks, because the log names that slot again later. A rollback could undo the later write. So such a cursor takes
the head's commit as its origin, and is not honoured by a disk that does not descend from it.

The ripe records also give a new replica its place in a second source's log. Before, that took a difference small enough for a sketch, or a scan.

With 20 ms between three nodes and 4,000 decisions, repair copies no record. That let us delete the budgets for waste, and the longer interval between a busy node's probes.

**Cost.** A decision that a replica has missed unnoticed is copied up to three seconds later. Each group keeps 16 bytes for each decision of the last six seconds, and 2 KiB for each of those seconds.

## The tail

The repair loop probed all groups that were due in one go, which took a core for 5 to 15 ms. It now pauses after every four. In a trial that lowered the peak's p99 in six pairs of runs of six, by 0.4 to 2.4 ms.
