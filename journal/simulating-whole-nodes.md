# Simulating whole nodes

The checker drives the core. Three times as much code around it bears on safety, and was tested only with real sockets
and real time. Of nine harmful bugs planted there the tests had missed three, and [a real one](whom-a-catch-up-waits-for.md)
needed a million slots to show. [docs/checker.md](../docs/checker.md#simulation) describes what was built for that.

## The options

| | for | against |
|---|---|---|
| Rewrite the node as one event loop, as FoundationDB and TigerBeetle are | Nothing of Go's to change | Pebble and `net/http` start goroutines, so both would be replaced by fakes. It would undo the node's design, in which no goroutine hands work to another. Not built. |
| `testing/synctest` alone | A simulated clock from the stock toolchain | It does not fix the order of goroutines: in a prototype 11 of 16 runs agreed. A mutex that is held across a sync stops its clock. |
| **The same, with the scheduler changed at build time** | The shipped code runs as it is, and 350 of 350 runs of the prototype agreed on crowded cores | 250 lines that must be refitted to each series of Go |

The constants could have become fields of a configuration. That would put some forty knobs into the product, so the
build rewrites them, and the checks from inside hook in the same way. The list was by folder at first, and is now by
name alone, since packages move more often than constants are renamed. A name that is not found stops the build.

## The cost of a seed

The first runs took 0.57 core-seconds, and the profile was flat but for page faults (20%).

| change | core-seconds a seed |
|---|---|
| One to three rounds, 10 to 100 slots each, up to 60 groups | 0.57 |
| Nine seeds in ten have one round and few slots; the filter's 8 MiB are drawn smaller | 0.21 to 0.23 |
| Huge pages, and no collection below 1 GiB | 0.15 to 0.16 |
| More checks from inside, listings and crashes during a start | 0.2 |

Small runs lose little: most planted bugs fall to one of the first hundred seeds. What mattered was the bias. With
faults drawn evenly, the old pacing of catch-up first showed at seed 1,060. Once a third of the rounds began with a
minority away, so that decisions rest on a bare majority, it showed at seed 66. At `61a02a5` it gives two winners at
seed 72, after 9 s on eight shared cores. That diff is a reconstruction on today's code, in which the core decides whom to wait for.

## Real bugs

A seed replays only on the commit before its fix. None of these gave a wrong answer.

| seed | what broke | cause and fix |
|---|---|---|
| 1090 | A node with a rotten table exited as it started. | Damage that was first met in reading the stored map was returned as a failure to start. The store is now opened again, which sets the files aside. |
| 4768, 52170 | Promise 4: the Go client waited 2.8 s for one frozen node. | It hedged after three times the median, which after an outage is that of the calls that sat it out. The delay is now bounded. |
| 105852 | Promise 4: the Go client reached nobody for 15 s, with a majority up. | With no map yet, each retry dialled only the first endpoint that was due, and two dead ones took every turn. It now also dials the one that failed longest ago. |
| 871 | A sound disk started as an old copy. On three nodes at once that would need `accept-loss`. | A start noted the mark that it had found, a loss of power during that start brought an earlier mark back, and the next start saw a stranger's. A start now syncs the mark that it finds. |
| 334 (*) | Promise 4: a node with a quick majority refused two proposals. | They waited for a rival's round at a node 850 ms away, which distance never makes a suspect. No replica now waits for a round that cannot end in time. |

(*) At `8ea9411`, in the order of events that the planted `client-says-never-sent` happened to give.

## Planted bugs

Someone who had neither read nor run the simulator wrote [45 bugs](../internal/lab/sim/testdata) outside the core.
**At first sight, at `8ea9411`, it found 29.** Each had a minute on crowded cores, which was 478 to 948 seeds. Those that
were found took a median of 18 core-seconds and at most 84, the build included. A second try with 500 seeds each, on a
slightly later commit and before anything was mended for them, found 27.

| missed | what was mended |
|---|---|
| `replay-flushed-in-background`, `doubt-cleared-by-restart` | A node that has just been started often fails again, at a drawn call to its disk. |
| `log-released-by-memtable` | Memtables of 4 KiB, so that two wait at once. |
| `mark-outlasts-reboot`, `mark-ignores-lineage` | A snapshot includes the mark's device, and one is taken before each loss, so an abandoned history can return. |
| `scan-ends-at-head`, `cursor-trusted-by-number` | The other sources hid the gap. A check from inside: whoever stores the end of a copy holds all that its source held. |
| `peer-gone-at-once` | A wrong answer took four coincidences. A check from inside: no node is given up within 3 s of a sound link. |
| `fetch-waits-for-dead-source` | Mending everything at once hid it. One node now stays down until the others vote, where that is promised. |
| `abandoned-call-keeps-place`, `client-window-leaks` | A leak needs thousands of calls to bite. In the end every count of calls must be zero. |
| `client-says-never-sent` | Callers in a hurry. A proposal that is said to have had no effect must never win. |
| `losing-map-adopted` | Operators race for the next version of the map. |
| `listing-drops-unresolved` | Exports and listings run all the time, and most around a fault that follows others. |
| `parked-slot-loses-timer` | A hedge hides it, so it took 2,810 seeds. In the end no slot may be open: 134. |
| `reset-link-never-dials` | Nothing in particular: the busier schedules found it. |

Now it finds all 45, and CI requires that. Most fall to one of the first 250 seeds. The slowest are
`fetch-waits-for-dead-source` (about 1,500), `log-released-by-memtable` (1,000) and `listing-drops-unresolved` (800). The mends were made with these bugs in view, so 29 in 45 is the better guess
at what a minute's search does with the next one. A check from inside usually beat a sharper schedule: it turns a bug
that needs three more faults into one that needs none.

**Two bugs drifted out of reach.** `fetch-waits-for-dead-source` came to need 10,715 seeds, and `salvage-drops-errors` 1,202.

- The first had become nearly harmless. A broken link also marks its seat as not joined, so `bestSource` leaves it even if the pull is never given up.
  A step that kills the source of a fetch did not find the old diff in 300 seeds. The diff now removes both defences. Independent faults missed that too in 1,000 seeds, and the step finds it in 31 of its 31, from seed 16 on.
- The second needs a recovery in which every disk is damaged. One seed in 16 now ends with that, and 5 of the first 500 find it, from seed 81 on.

Those recoveries found a real bug, in one of some 400. A salvage that had to try a file again handed its logs over again. The survey then counted too many records, and `recover apply`
refused the directory for having fewer. Each file is now handed over once (`TestASalvageThatHadToTryAgainHandsOverAsManyRecordsAsOneThatDidNot`).

## Wrong guesses

- *Only the world outside the process has to be simulated.* The server reads its own process's memory, and in a large
  run closed 3,000 connections for what all five nodes held together. Hence the rerun of every fiftieth seed.
- *The judge of `verdict chaos` fits as it is.* It took a node that has had `SIGTERM` for silent, and so blamed a
  minority that still had that node's vote. Real runs had never been exact enough to show it.
- *A bound on the hedge delay is one line.* The same figure orders the client's queue in an overload, and the bound cost
  a third of the answers there. They are now two figures.
- *No size of memtable can break a promise.* Four seeds in 12,000 missed promise 4, because memtables of 4 to 32 KiB
  filled faster than tables could be synced, and a flush took most of a second or more. We excused such runs, and
  [that was the wrong cure](#100000-seeds).
- *Beyond the edge, the group always goes on.* The others sometimes see through a rollback, and then rightly wait.

## 100,000 seeds

At `176a309`, seeds 1 to 100,000 took 0.19 to 0.32 core-seconds each and covered 615 simulated hours. Twelve failed, though 19,000
had been clean some hundred commits earlier. None gave a wrong answer. All twelve replay at `08e36e2`.

| seed | cause | cure |
|---|---|---|
| 18458, 91212 | One failed read of a table, and a sound store was set aside. | [Only evidence condemns a store](store-failures.md#a-failed-read-is-not-damage). |
| 16698 | A restored disk was from before the node had a seat. On that old map it had no replica to complain, and said that it was ready. The failed start before it was a coincidence. | A node without replicas is ready only if it can check its map. |
| 88148 | A node lost its store, and started on its first map for 16 s. Its real neighbours were strangers by that map, and had not seen it go down, so nobody compared versions. | A node greets whoever connects. |
| 68719 | A replica met damage in the middle of its round. Its node stayed up, so the others waited out that round. | A replica that stops, or whose disk holds its round up, says so. |
| 10123 | A link had become 800 ms long, and was no longer suspected. Its minimum round trip was remembered for 5 s, so its rounds were waited for. | The minimum lasts a second. |
| 67782, 88929, 93645, 74992 | The simulator's: flushes of half a second and more behind memtables of 4 KiB, and a start of 5 s on tables of 2 KiB. | See below. |
| 16016, 91670 | The judge's: it owed answers after reboots, while a fifth node was in reach but could not be copied. [That waits by design](../docs/failures.md#a-group-waits-after-reboots). | The judge knows the case. |

**Small memtables.** Commits waited behind four memtables, which was 64 MiB as shipped and was 16 KiB here. We had excused
any run with a slow flush, and that missed the ones on a slowed disk. The limit is now in bytes, and a flush makes one
table, so a small memtable turns over as often as before and stalls nothing. The excuse is gone. So is most of another: catching up
had a deadline only with the shipped constants, in one seed of 16, and now has one in 24 of 25.

**Looking for siblings.** A cause that fails one seed in 100,000 has siblings that fail none of them. So we ran private copies
with the draw bent towards each family, some 3,000 to 12,000 seeds each. Failed calls, changes of members and reboots showed
nothing more. Faults on top of slow disks and long links failed about one seed in 1,000:

| cause | cure |
|---|---|
| Two proposers were cut off from each other, and shared a third replica with flushes of 100 ms. Each tried again 10 ms after a rejection, and preempted the other for as long as the cut lasted. | A preempted round leaves a rival that it cannot hear as long as it took itself. |
| A call went back to a lossy replica each time that its connection broke, and never reached its own majority. | Such a replica comes last. |
| After a change of home, proposals waited for the old home's round, which every seat had rejected. | A rejected round is not at work. |
| A far home died. Its round counted as at work for a second, and the next look came up to 0.3 s after that. | The look falls on the end of that second. |
| Two failures under one call, on disks of 150 ms: refused at 1.5 s, decided at 1.57 to 1.87 s. | Such a call gets 1.75 s. |

The last is a rule, and we would rather have removed a cause. But two takeovers of two flushes each do not fit in 1.5 s, and a longer
deadline for all would spend the slack that a loaded node needs to refuse in time. Its first form, of 1.8 s, did just that in one seed: a
node with a hung disk suspects nobody, took its majority for well, and refused after 2.03 s. What remains is
replicas on lossy links that duel with sound ones while every disk is at its limit: four of 2,805 seeds that were biased towards such disks.
From `fb1521f` no deadline was judged there, the second 100,000 included. A second reader found that wider than what the
documents excuse, so it was undone, and such seeds fail again.

Large runs alone, 3,031 of them, showed one more refusal after 2.02 s, which is why it is 1.75. They also showed two faults of other kinds:

- A node said that it was ready before the end of its catch-up was flushed. It lost power in that moment, two more lost their disks,
  and the group needed `accept-loss`. It is now ready only once that is durable.
- With a drawn backlog of 2 KiB, the same group's empty page was dropped in every round, and a new cluster never formed.

## The second 100,000

At `02a4364` they covered 620 hours, and eight failed. The number fell little, since far more is judged now: four of the eight concern catching up with drawn constants,
which had no deadline, and two a stall behind small memtables.

| seed | cause | cure |
|---|---|---|
| 33282 | A change of members was called done before the newcomer had flushed its seat. | It counts only once that is durable. |
| 9620, 66719 | The simulator's: with 200 groups on tables of 2 KiB, commits waited for level 0. In 66719 that refused three reads at the end. | That limit is in bytes too. Both seeds pass with only that changed. |
| 77396 | The judge's: a fifth node whose reads take 400 ms holds rebooted ones back, by design. | The judge knows the case. |
| 13030, 23004, 52699 | Rebooted nodes wait for a fifth that has lost power. Noticing that, 3 s, and two more copies come to 4.7 to 6 s. In 23004 the open rounds then waited another half second to ask the new voters. | **None yet.** The 3 s could count from the last echo, but an answer can rest on that timer. |
| 19946 | A sound replica took 0.8 s to promise, in a burst, on tables of 2 KiB and a cache of 1 KiB. We suspect its reads, and have not shown it. | **None yet.** |

## The third 100,000

At `384a4eb` they covered 620 hours, and three failed, all on promise 4. None is traced to its cause yet.

| seed | what is left after shrinking | what happens |
|---|---|---|
| 44721 | Three nodes, `fewEntries` 1. Two are cut off, two lose power, and all disks hang for 8 s. | 66 calls are refused. The rebooted nodes both wait to copy the third until some 16 s after all is mended. |
| 3227 | Three of five lose power, and are then not heard by the other two. Tiny tables and caches. | One proposal is refused after 1.5 s, and decided within 0.2 s more. |
| 95462 | Six nodes, shipped constants. Two read in 100 ms, and three lose power, one of those two among them. | One read is refused after 1.5 s, on a slot whose proposal takes 3.4 s. |

## The commits behind the published figures

**Seeds 1 to 100,000 were not all clean.** At `384a4eb` they covered 620 simulated hours, with no wrong answer and nothing lost.
[Three missed promise 4](simulating-whole-nodes.md#the-third-100000). The causes of [44721](bugs/catch-up-slept.md) and
[3227](bugs/status-counted-hung-disks.md) are mended. In 95462 rebooted nodes [had to wait](bugs/waiting-after-reboots.md#why-no-protocol-can-do-better)
for a fifth whose store was slow to open, and such seeds still fail. So many seeds have not been run since.
Some 2,000 further ones at `5c29f86` had [one late call](bugs/cut-during-a-partial-partition.md), and some 10,000 at `2b7107f` broke no promise.
