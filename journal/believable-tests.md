# Tests that can be believed

**A test must fail when the code is wrong, and only then.** We broke the code to find tests that could not fail, starved
the tests to find those that depend on speed, and repeated them to find those that depend on luck. Each hunt
found faults. Tests and packages have the names of their day; many of those about timing have since gone with
[their rules](admission.md), or given way to [the simulation](simulating-whole-nodes.md).

## Which tests could not fail

Reading the service's tests found none without an assertion. So we broke the service in 24 ways, one at a time, and ran
the tests of the packages nearest to each. **Fourteen passed.** The worst was a node that numbers its forwarded requests
from zero at each start: a late reply to the earlier process would then answer a request for *another slot*. The code
was right, and nothing kept it so.

Nine of the fourteen now fail a test (`66d9fe3`), most of them through a stand-in that speaks the peer protocol. These
five still pass:

| break | what it would cost |
|---|---|
| a wake-up from another node is ignored | a waiting read ends up to a second late |
| a silent node is waited for as long as a slow one | time; `verdict bench peak-pause` is where it should show |
| the cache of recent writes is never filled | time |
| the host ignores a replica's read error | nothing, as the store reports the same failure itself |
| a replica is stopped during a flush, not between two | **perhaps an answer**, if its seat comes straight back; it has [since got a test](a-disk-that-hangs.md#two-things-found-on-the-way) |

## Tests that depend on speed

The checks passed by hand, and then failed in a fresh clone, where they took 2.4 times as long. That was a real fault, in [waiting reads](waiting-reads.md).
So we looked for the others under far worse conditions.

### How

- **Stolen time.** On eight cores, a real-time thread took 40 or 60% of each in slices of up to 40 ms, and all of them for up to 400 ms every ten seconds.
  With `OMP_NUM_THREADS=32 GOMAXPROCS=32`, `.ci/run` starts as much at once as on 32 cores.
- **Freezes.** Packages whose nodes share the test's process ran again and again on one or two cores with 16 or 32 threads, with and without the race
  detector. A script stopped the process every second or two, for up to 0.2 to 1 s.
- **A slow disk.** All the clusters shared one of 3,000 operations a second.
- **Many copies.** Forty copies of one story side by side turn a failure in a thousand into one a minute. Whole processes each need a network
  of their own (`unshare -n`), or they run out of ports and dial each other's nodes.

### What was found

| what failed | cause | now |
|---|---|---|
| The store's tests, with a panic | **The system.** Closing a store cancels the compaction after a discard. Pebble had already picked it, and panics if told to start it. | The store starts none once it closes. The new test failed in 16 runs of 16. |
| `TestSilentStrangersAreBoundedAndSentAway`, with 1,064 connections of 1,024 | **The system.** A stranger's place was given away before its connection was closed. | It is closed first. |
| The long test of damaged stores, killed at 27 GB | A test keeps its subtests' clean-ups, and each held a store with a filter of 8 MiB. | 0.4 GB |
| `TestAGroupDoesNotFormAnewAroundASeatThatIsChangingHands`, 4 times in 1,040 | It wiped two disks of three, and supposed that the third had the decisions. The two had made them alone. | It and its neighbour wait for the third. |
| `TestClientsThatAskAtOnceEachGetTheirOwnAnswer`, with 503s | The race detector's searches ran beside it. | It asks again, and the searches run apart. |
| 4 of 24 seeds of `verdict chaos` | Thirteen clusters began at once. Three seeds had refusals after 2.0 to 2.1 s. | Still thirteen: to run eight at once hid the failure, and was undone. The passes under stolen time below were with eight. A node's longest wait is 1.85 s, down from 1.9. |
| Seed 17, with two refusals after 2.09 s at nodes that were cut off | **The system**, we suppose: after one slow flush even a node outside the group waited 1.85 s. | Only a replica that votes with a majority waits so long. |
| `TestAOneWayCutIsDownAtBothEndsUntilItHeals`, 2 times in 1,400 | It healed the cut while a dial was pending, and what waits for a dial that fails may be lost. | The cut lasts 3 s: 0 in 1,400. Earlier heals are left to the seeds of `verdict chaos`. |
| The script `accept-loss`, on the slow disk | It asked a restarted node that did not listen yet. | It waits for that. |
| Nothing, which was the trouble | The probes build the program themselves, so Go's cache said "ok" for them after the service had changed. | `.ci/run` uses no cached result. |
| Nothing yet | A search of `verdict check` gets 150 s by the clock, and the slowest hunt of a planted bug took 180 s in all. | The checks give it an hour. |

### What was left

A second reader checked each change to a story about faults. These we did not touch. [The second hunt](#tests-that-depend-on-luck) took some up.

- `TestWhenAllDisksGrowSlowNoRoundIsRivalled` failed with freezes of up to 0.6 and 1 s, and never with up to 0.4. A frozen node is rightly rivalled.
- On the slow disk, `slow-reads` once refused 3 of 58,633 requests that were [owed an answer](retrying.md#three-ways-that-were-left).
- `deaf`, `slow-disks` and `three-return` each held alone with 40% stolen. Side by side, as the job `chaos` would run them, all three missed deadlines, so it does not.
- `TestAPausedNodeIsDownToOthersButBlamesNobody` once never saw its neighbour return. That was on a machine that others shared, and it did not recur in 4,000 runs. The cause is unknown. It now prints the log.
- Most tests of the server ask once, so a stall of 1.5 s fails them with a 503.

At the end the jobs `test`, `race`, `long` and `chaos` passed on `d0cc3f8` at the first try, with 40% stolen.

### Time

The jobs that only compute now run side by side, after those with deadlines.
On two cores `go test ./...` took 3 min 55 s, of which a third was idle: two tests at a time waited for timers. With six at a time, and no debugging tables in
the binary that seven packages link, it took 2 min 53 s.

## Tests that depend on luck

Twice in a row the checks passed by hand and then failed in a fresh clone, each time in one test. With hundreds of tests,
one failure in 500 runs of each is enough for that. Starving the tests had found those that
depend on speed. This time we looked for those that depend on order and luck. [The checker's tests](#the-checker) come last.

### Repeats and margins

- **Repeats.** Test binaries were built from the newest commit about every ten minutes, and run for 100 minutes on eight
  cores, several at a time, with `-test.shuffle` and 1, 2 or 32 threads. Small tests on a simulated clock also ran with
  `-test.count` of 5 to 1,000.
- **Margins.** A pass says little of a rare failure, so most tests with a threshold also printed how near they came to it.
- **Fuzzing.** Each of the service's seven targets had 3,000,000 inputs, where the checks give it 20,000. None failed.

### What the repeats found

| what failed | cause | now |
|---|---|---|
| Two stories with a stand-in, 4 times in 9 runs under the race detector on starved cores | The stand-in took any pong for that of its last ping. After one that came late it was one behind for ever. | Pings are numbered: 0 in 13, on cores that were less starved. |
| `TestAFloodedNodeFetchesOnlyWhatItMustUntilTheFloodEnds`, once | Repair refills its budget by a load and a store, and a charge between the two is lost. The test charged it just as it began. | The test waits for the first refill: 17 in 100,000 before, and 0 after. A node may still lose a charge, and then copies a little more. |
| `TestWhenAllDisksGrowSlowNoRoundIsRivalled`, 1 in 111, with 174 ballots of 120 allowed | Not proved. In 516 more runs the worst was 120, and began with two suspicions left from the quick phase. | It runs with no other cluster in its process, once nobody is suspected: 0 in 926, at most 109. With its rule disabled it counts 1,477. |
| `TestEveryPlantedBugIsCaught`, every time | A constant had moved to another file, and a planted diff still named the old one. | It names the new one. |
| A page sent just after a cut had healed, which the test of one-way cuts had stopped trying | **The system.** A dial from before the cut failed after it, and took the new queue with it. | A node's going down abandons the dial. The test heals both at once and after 3 s, and a new one forces the order. |

### The runs

Failures of runs of a whole package. The last column counts further repeats of chosen tests, none of which failed.

| package | plain | `-race` | `long` | chosen tests |
|---|---|---|---|---|
| `client` | 0 of 34 | 0 of 32 | | 4,623 |
| `cmd/verdict` | 0 of 64 | 0 of 2 | | |
| `deploy`, `examples`, `bench` | 0 of 127, 39, 94 | 0 of 2, 3, 0 | | |
| `audit/probe` | | | 1 of 9 | |
| `test` | 0 of 17 | | 0 of 6 | |
| `lab/chaos` | 0 of 15 | 0 of 6 | 6 of 8 | |
| `lab/load`, `local`, `netfault` | 0 of 90, 100, 123 | 0 of 87, 89, 100 | | |
| `node` | 1 of 133 | 4 of 22 | 0 of 25 | 2,400 |
| `node/host` | 0 of 125 | 1 of 102 | | 520 |
| `peer` | 0 of 92 | 0 of 87 | | 240 |
| `server` | 0 of 53 | 0 of 44 | | |
| `server/port` | 0 of 72 | 0 of 68 | | 4,940 |
| the status page, in a browser | 0 of 31 | | | |
| `store` | 0 of 16 | 0 of 5 | | 2,178 |

Five of the six failures of `lab/chaos` were the planted diff. The small packages that are not listed never failed.
The runs of the job `chaos` were all clean, four clusters at a time: its 24 seeds four times, and 18 scripted runs.
Counts like these rule out one failure in 50 for most packages. **They do not rule out one in 500.**

### The checker

The second of the two failures was `TestACertificateThatHoldsWithABitChangedStillCoversEveryRun`. It flips 400 seeded
bits in a certificate, and requires that some flip be seen to do harm. But the seed fixed only the flips: 200 searches
with 32 workers wrote 200 different files, and in 3 of 40 no flip did harm. One worker wrote the same file 200 times.
So the test now flips bits in both, checks the meaning of each as before, and requires the harm in the fixed one.

Then the packages ran on four cores, with 2, 8 or 32 threads, and none failed: `proof` 170 times, `crosscheck` 52,
`internal/model` 114, `replica` 33, and each of the others from 171 to 6,038. The searches under the tag `long` ran only
as part of `.ci/run`.

### What the repeats left

- In the first ten minutes the load average reached 267. Then a run of `lab/chaos` and one of the probes missed deadlines,
  and six more stories of the node failed: four that got no answer in a minute, one that took a starved node for dead, and
  the count of ballots. We left those. Probes and tests of the server that ask once still fail if a node stalls for 1.5 s.
- `TestAPausedNodeIsDownToOthersButBlamesNobody` did not fail again in 419 runs, and reading gave no cause.
  If it does, the paused process now prints its stacks and how it ended.
- The nearest margin is that of `TestACrowdOfCallersKeepsANodeFullAndIsSeldomShed`, which runs on the real clock:
  at most 1,204 of 1,500 in 114 runs.

### A test that failed once

This was before either hunt.
`TestAMinorityRefusesAndAMajorityDecides` failed once on an overloaded machine, and its output was not kept. It stops
two nodes as soon as all are ready, and later needs one of them back. A replica counts as ready before its joining has
been flushed, so we suspected that it came back as if it had never joined. We delayed just that flush by 700 ms. The
node was then indeed stopped first in some runs, but it rejoined by itself, since the others had recorded it as a
founder: 500 runs passed. The cause is still unknown.

### A lost reply that was a lost handshake

The clients' test of a lost reply failed in CI, and then in 2 of some 70 runs, each time with Java: its proposal never arrived.
The test dropped every reply, and counted on the proposal taking a connection that was already open. But the JDK hides a broken
connection, and dials again; no handshake could end, and the one open connection was given up when its probe went unanswered.
Now the relay drops replies from the moment that the slot is decided, which still covers every reply that says so. 50 runs of 50 passed.

## What made the checks slow

`.ci/run` took 24 to 27 minutes on 32 cores, and left most of them idle for much of that.

| where | cause | now |
|---|---|---|
| the cross-check of the searches | Each tiny search allocates tables fit for a large one, 49 GB for 100 programs, and almost none stays live. So the collector ran all the time. | It collects less often: 24 s of processor for those programs, down from 63. |
| the same | Those allocations also queue for one lock, so one process kept under four of eight cores busy. | Ten processes share the programs: 245 s on eight shared cores, down from 370 and 447. |
| fuzzing | Constant collection again, and eleven targets took turns. | They run side by side. |
| the large searches | One alone leaves cores idle. | Three run at once. |
| the long fault tests | Packages took turns, though each keeps only one to three cores busy. | Four run at once, after the searches have ended. |
| the race detector | Under it Pebble records a stack for each look-up, and Go does that for one goroutine at a time. | The test with the most look-ups has a process of its own. |

No count, seed or limit changed.

### At 33 minutes

At `08e36e2` it took 2,001 s. The jobs that need the machine to themselves took 845 s. The rest ran side by side for 1,156 s and
seem to have kept the cores busy, so no other order could help much: only less work would. Half of that work, 18,600 processor seconds, was the
search for 93 planted bugs. A bug that a late rung finds costs all the rungs before it, and some twenty of those are most of the sum.
These figures are processor seconds on a crowded machine, with old and new running at the same time where two are given.

| tried | measured on | before | after | |
|---|---|--:|--:|---|
| A ballast for the garbage collector. A small search allocates gigabytes and keeps megabytes, so the write barrier was nearly always on. | the ladder's first 37 rungs | 151, 144 | 106, 101 | kept; it costs 390 MB of memory |
| Fewer threads for each search, when several share the cores: 4 in place of 32. CI gives each 8. | the same | 97, 92 | 79, 71 | kept |
| `GOGC=400` for the compiler (measured with two threads), which builds the program again for each bug | one build | 18, 20 | 14, 13 | kept |
| Tables that grow by 256 rows, not 1,024. With 64 it was 33, 33. | 60 programs of the cross-check | 44, 45 | 37, 36 | kept |
| `GOGC=400` in the model's tests | those tests | 80 | 56 | kept |
| Execute a repeated step once. It is executed twice, to tell new memory from shared, and the repeat before could serve as the first. | 37 rungs | 106, 101 | 101, 98 | dropped |
| Do not hash a key that equals the last one | the same | 101, 98 | 97, 92 | dropped |

The last two changed code that every proof trusts, for 4% each. The first four together took five planted bugs from 820 processor
seconds to 505. Large searches gained too (`fb76807` against `cb951b8`, in turn on a quiet machine of 32 cores): 5 x 3 with
`--crashes 0 --restarted --no-joins` took 21.0, 20.7 and 26.6 s, and then 15.9, 17.9 and 17.5 s, for the same 751,580 boxes.
The cross-check's other 5,000 programs, those of the networks and of Go's values, had all run in one process, for 920 s. The ten
processes now share them too. We expect about 29 minutes from all this, and have not timed a whole run.

**Twenty minutes is out of reach without checking less.** It would leave 355 s for the computing jobs, under a third of what they had. What we did not do:

- **Skip the test of determinism when hunting a planted bug.** [Repeating steps](comparing-go-values.md) is 49% of a plain check's
  profile, and cannot change what deterministic code does. But the claim is that a *plain* check finds each bug.
- **Start each hunt at the rung that is known to find it.** That would save perhaps three quarters, and no longer show that the
  bug lets the earlier rungs end.
- **Put the rungs that catch known bugs first.** On paper that saves a third of the searching. It would fit the ladder to the bugs that we already have.
- **Compute beside the clusters,** at a low priority or on other cores. Those jobs judge deadlines.

`go test ./...` used 580 processor seconds in its tests, before these changes, and 140 more to build with a partly warm cache. The
largest were the model (106), the searches (96), `test` (63) and `lab/chaos` (54). So three minutes takes about four cores.

## Wrong guesses

- *Coverage will show what is untested.* Of the functions behind the fourteen breaks, it flagged none as under half covered.
  They ran, but no test depended on the line that we broke.
- *The machine was 2.4 times slower.* We never showed that. A run by hand takes results and builds from Go's caches, and a fresh clone does not.
- *Stalls of the disk are the danger.* In over an hour with the machine fully loaded, no flush of a small file took more than a quarter of a second.
- *A story that waits for every event cannot depend on speed.* It can, if a majority may leave out the node that it is about.
- *The client's simulations will be the worst,* since they have thresholds and unseeded chance. None failed.
- *The flood's test raced with repair's first reading of a counter.* There is no such reading. The cure happened to be the same.
- *Ballots are wasted if the proposals straddle two flushes, or the process stops for 0.6 s, or all suspect one node.*
  We forced each of these, and none gave more than 109.
