# Simulating whole nodes

The checker drives the core. Three times as much code around it bears on safety, and was tested only with real sockets
and real time. Of nine harmful bugs planted there the tests had missed three, and [a real one](whom-a-catch-up-waits-for.md)
needed a million slots to show. [docs/simulation.md](../docs/simulation.md) describes what was built for that.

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

## Wrong guesses

- *Only the world outside the process has to be simulated.* The server reads its own process's memory, and in a large
  run closed 3,000 connections for what all five nodes held together. Hence the rerun of every fiftieth seed.
- *The judge of `verdict chaos` fits as it is.* It took a node that has had `SIGTERM` for silent, and so blamed a
  minority that still had that node's vote. Real runs had never been exact enough to show it.
- *A bound on the hedge delay is one line.* The same figure orders the client's queue in an overload, and the bound cost
  a third of the answers there. They are now two figures.
- *No size of memtable can break a promise.* Four seeds in 12,000 missed promise 4, because memtables of 4 to 32 KiB
  filled faster than tables could be synced, and a flush took most of a second or more. Such a run now owes no answers in time.
- *Beyond the edge, the group always goes on.* The others sometimes see through a rollback, and then rightly wait.

## 100,000 seeds

At `176a309`, seeds 1 to 100,000 took 0.19 to 0.32 core-seconds each and covered 615 simulated hours. [Twelve failed](../docs/simulation.md),
though 19,000 had been clean some hundred commits earlier. The three that broke "nothing that was flushed is forgotten" all begin with one
injected I/O error. In 18458 and 91212 a failed read of a table is taken for damage, and the store is set aside. In 16698 a start fails while
Pebble replays its log, and the next start finds the store empty; why is not known. Each time the node rightly says that it is behind.
That is safe alone, but a transient error should cost a restart, and not one of the two disks that a group can lose.
