# Using the memory of a run again

**A node makes two fifths less garbage, and takes about 3% less processor time flat out.** Runs in turn cannot show so little, so that figure is from one profile of each build.

Five nodes had a core each and mutual TLS, on twelve cores of a busy virtual machine, under `compare` in `bench/`. The data was in memory at 30,000 a second, and on a disk flat out. No answer was wrong or missed.

## The problem

At 30,000 decisions a second about half of the slowest calls met a node's collection. A node allocated 32 MB a second, and runs were 42% of that:
a copy of each message, a `RunSlot` for each slot, and the notes of both ends.

## The design

A run counts its holds (`internal/node/host/runmemory.go`), and goes to a pool with the last. A slot that leaves its run never gives its hold back, so
every rare path leaves the run to the collector, and needs no thought.

[An earlier pass](runs.md) did not build this, because a name that has left its run still points into it. Now `RunSlot.Name` and `RunSlot.Vote` copy. The few callers
on the fast path use `LentName`, and keep nothing. Two did keep it, and now copy: the last record that a group has looked up, and the poll for a waiting read.

The memory is overwritten when it is given back, in service too. A switch for tests would leave the simulator and the fault tests, which run the real program, without it. It takes 0.1% of a node.

| not built | why |
|---|---|
| to reuse the slots, and leave their text to the collector | No string could change, but two fifths of the runs' garbage would stay. |
| to free a run one flush after its last mark | It needs no count, but a mistake would free too soon. A hold that is forgotten frees too late. |
| to decode in the link's buffer, with no copy | The run would hold the whole frame until its flush. The copy takes 0.4%. |
| to reuse the text that the home builds | The core would need `unsafe`. It is 1.2 MB a second, a seventh of what is left now that the store reuses its memory too. |

## What it gained

| | before | after |
|---|---|---|
| a node's garbage at 30,000 a second, MB in 4 s | 129 | 76 |
| flat out, % of a node: receiving runs; proposing; marking and sweeping | 14.7; 5.3; 1.0 | 12.8; 4.6; 0.5 |
| flat out, thousand a second | 187, 178, 184 | 189, 165, 189 |
| at 30,000: µs a decision | 128, 125, 124 | 125, 120, 122 |
| at 30,000: p99, ms | 5.5, 2.5, 2.7 | 2.4, 2.6, 2.8 |
| the same while the simulator filled twenty other cores | 18.7, 8.2, 4.4 | 9.2, 14.3, 12.7 |

The next rows' later build also has [the search by keys](finding-a-slot-in-its-run.md) and some other work. They are of `verdict bench --deployed --go-client`, for 4 s.

| | before | after |
|---|---|---|
| `flat-mixed`, thousand a second | 90, 88, 120 | 80, 98, 104 |
| `forty-racers`: p99, ms | 1.8, 1.4, 1.7 | 1.7, 1.5, 3.8 |
| its processor time, ms a decision | 5.3, 4.6, 4.9 | 5.2, 4.9, 4.7 |

**The price** is paid by a rival or a read that meets a slot in its run: the vote is now copied for it. That is about 0.7% of `flat-mixed`, where decoding saves 1.2.

## How it is checked

The simulator found each of three planted mistakes within 15 seeds: a run that is given back before its flush, a name that is not copied, and a vote that is not. The first two stay in `internal/lab/sim/testdata`.
Nodes built with the race detector ran `flat-mixed`, `peak-pause`, `peak-bad-link` and `forty-racers-kill` with no report. The checker drives `Run.Decode` and the builder, but never erases a run.

## Wrong guesses

- *"Only a slot that leaves its run can keep its name."* A run of one slot had no hint, so its look-up went the ordinary way, which remembers the name. That memory would then have said "no record" of whichever name came next.
  With the copy it made 2.5 MB of garbage in 4 s, so now every new slot has a hint.
