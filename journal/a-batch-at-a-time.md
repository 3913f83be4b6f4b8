# Deciding a batch at a time

The core, the code around it, the links and Go's scheduler cost about 80 µs a decision over five nodes, with some 60 allocations, and peers sent 1,775 bytes.
The aim was 18 µs. **They now cost about 28 on a crowded machine, which is 42% of the nodes.** On a quiet one the whole nodes took 43 µs, but no profile was made there. A decision makes 5 allocations in all, and peers send 712 bytes
(`go test ./internal/node -run - -bench Bursts`, with a name of 24 bytes and a value of 23). A read of an undecided slot takes 3 and 385.

All runs are `verdict bench flat-random --deployed --go-client`, 8 s each, on a machine that was crowded with other work, so that runs in turn differ
by a tenth. "Side by side" means two clusters at the same moment on the same cores. Shares are from `perf`.

## Two designs

The obvious one is a message, and a step of the core, for many slots of one group. But with 200 groups and five homes in each, a frame has fewer than two messages for a group even with 2,048 calls
in flight, and at the peak one. On fifty machines a pair of nodes shares only a few groups. Two measurements bound what that design could gain:

| side by side, µs a decision | as it is | changed |
|---|--:|--:|
| each frame sorted by group, so that a group's messages come in a row (`1b61db14`, removed by the next commit) | 65.8 | 64.7 |
| 25 groups, not 200, which helps the store too | 62.1 | 57.6 |

So a message for many slots was not built. **The batch spans groups instead, and each slot keeps a small step of its own.** The frame, the link's lock, the clock, the buffers of effects,
the flush and the prefetching are shared by all groups. The handlers stay those that the checker drives, and a batch is to them only a series of events.

## What each step gained

| | µs a decision, whole nodes | |
|---|---|---|
| marks in place of values; votes noted beside their writes; one message for a broadcast; stamps in place of epochs; strings that share a chunk; tables in place of maps; a timer for a group | 182 to 126 | in turn, and only together; cheaper calls and a cheaper set hash came in the same interval |
| no pins for open slots; a list for homes' rounds; a first prefetch | 82 to 71 | in turn, on the new store |
| all prefetching | 80.3 to 69.7 | side by side |
| prefetching a flushed batch; a hash without a loop | 68.8 to 68.0 | side by side, and within the noise |

With everything in the cache, five replicas and their codec take under 9 µs (`BenchmarkHomeBallot`). **The rest is mostly waiting for memory.** Some ten milliseconds pass between a slot's vote, its flush
and its mark, and by then each structure has left the cache. A dozen single loads were a third of the profile. Of the 28 µs that remain, the core has 11, the host 10, TLS and frames 3, and the kernel's sockets 3.

What is left to try is larger: a `Write` of 352 bytes is made twice for each slot at each replica, and a mark reads its vote back from the store only to hand it in again. A log of writes for the whole node,
with marks as offsets in it, would end both, but moves the rule of `replica/mark.go` into the store.

## More cores

Each peer's reader and each client's connection steps the replicas on its own core. Only the flusher keeps to one, and it is 22% of a node. On a quiet machine, `/v2/batch` decided 89,000 a second with a core
for each node and 192,000 with four: **2.2 times, where the aim was 3.** A decision then took 83 µs and not 53, probably because each group's memory moves from core to core. Giving each core its own groups was not tried.

Sharing the release of a large flush among the cores was tried, and removed by the next commit. On three nodes of two crowded cores it decided 63,600 and 62,700 a second, against 76,400 and 68,800. It was not measured on four quiet ones.

On fifteen nodes that share eight cores, where groups do not share their nodes, the whole new data path and store took a decision from 265 µs to 149, in one run each.

## A stamp for the epoch

A dictionary for each connection would be shorter still, but messages are dropped and overtaken on a full link, and a wrong epoch can change an answer. A hash needs no order. A peer gets one only after it has shown that
epoch itself, and each replica remembers four epochs, so a change of epoch normally loses no message.

## The checker

The two new messages took 3 x 2 from 719 states to 1,020 without its last reductions. With them, 5 x 2 with two crashes went from 19,443 to 19,522, and two slots from 158,004 to 184,418, each in the same time as before.
Searches with three ballots grew more: 5 x 3 from 5.3 million to 7.3, and with its certificate from 44 minutes of processor to 60. Without `Lack`, a smaller one had no growth at all.
We kept `Lack` in every search, so that no proof gains a restriction.
Five planted bugs cover the new rules. A sixth, a waiting vote that leaves with a later epoch, broke a lemma in four scenarios but no promise in any, so it has an ordinary test.

An open slot at first fell back on its own record after any failed read. That hid the planted bug `timeout-asks-only-the-silent`, and a failing disk too. It now does so only for a record that is not in memory.

## Wrong guesses

- *"It is the maps and the allocations."* Without them the same lines were slow, since the first touch of each group's memory had only moved.
- *"Huge pages will halve the misses."* With `madvise` on the heap, two pairs in turn gained 5 and 7%, and two side by side nothing (70.2 against 67.8, and 68.4 against 68.9).
- *"Marks should wait for another frame."* At half the peak, side by side, that saved nothing: 1,125 µs against 1,124. It had [failed before](batching.md#notices-that-wait-and-other-attempts).
