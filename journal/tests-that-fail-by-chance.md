# Tests that fail by chance

Twice in a row the checks passed by hand and then failed in a fresh clone, each time in one test. With hundreds of tests,
one failure in 500 runs of each is enough for that. [Starving the tests](tests-on-slow-machines.md) had found those that
depend on speed. This time we looked for those that depend on order and luck. [The checker's tests](#the-checker) come last.

## How

- **Repeats.** Test binaries were built from the newest commit about every ten minutes, and run for 100 minutes on eight
  cores, several at a time, with `-test.shuffle` and 1, 2 or 32 threads. Small tests on a simulated clock also ran with
  `-test.count` of 5 to 1,000.
- **Margins.** A pass says little of a rare failure, so most tests with a threshold also printed how near they came to it.
- **Fuzzing.** Each of the service's seven targets had 3,000,000 inputs, where the checks give it 20,000. None failed.

## What was found

| what failed | cause | now |
|---|---|---|
| Two stories with a stand-in, 4 times in 9 runs under the race detector on starved cores | The stand-in took any pong for that of its last ping. After one that came late it was one behind for ever. | Pings are numbered: 0 in 13, on cores that were less starved. |
| `TestAFloodedNodeFetchesOnlyWhatItMustUntilTheFloodEnds`, once | Repair refills its budget by a load and a store, and a charge between the two is lost. The test charged it just as it began. | The test waits for the first refill: 17 in 100,000 before, and 0 after. A node may still lose a charge, and then copies a little more. |
| `TestWhenAllDisksGrowSlowNoRoundIsRivalled`, 1 in 111, with 174 ballots of 120 allowed | Not proved. In 516 more runs the worst was 120, and began with two suspicions left from the quick phase. | It runs with no other cluster in its process, once nobody is suspected: 0 in 926, at most 109. With its rule disabled it counts 1,477. |
| `TestEveryPlantedBugIsCaught`, every time | A constant had moved to another file, and a planted diff still named the old one. | It names the new one. |
| A page sent just after a cut had healed, which the test of one-way cuts had stopped trying | **The system.** A dial from before the cut failed after it, and took the new queue with it. | A node's going down abandons the dial. The test heals both at once and after 3 s, and a new one forces the order. |

## The runs

Failures of runs of a whole package. The last column counts further repeats of chosen tests, none of which failed.

| package | plain | `-race` | `long` | chosen tests |
|---|---|---|---|---|
| `client` | 0 of 34 | 0 of 32 | | 4,623 |
| `cmd/verdict` | 0 of 64 | 0 of 2 | | |
| `deploy`, `examples`, `bench/etcd` | 0 of 127, 39, 94 | 0 of 2, 3, 0 | | |
| `audit/probe` | | | 1 of 9 | |
| `test` | 0 of 17 | | 0 of 6 | |
| `lab/chaos` | 0 of 15 | 0 of 6 | 6 of 8 | |
| `lab/load`, `local`, `netfault` | 0 of 90, 100, 123 | 0 of 87, 89, 100 | | |
| `node` | 1 of 133 | 4 of 22 | 0 of 25 | 2,400 |
| `node` | 0 of 125 | 1 of 102 | | 520 |
| `peer` | 0 of 92 | 0 of 87 | | 240 |
| `server` | 0 of 53 | 0 of 44 | | |
| `server/port` | 0 of 72 | 0 of 68 | | 4,940 |
| the status page, in a browser | 0 of 31 | | | |
| `store` | 0 of 16 | 0 of 5 | | 2,178 |

Five of the six failures of `lab/chaos` were the planted diff. The small packages that are not listed never failed.
The runs of the job `chaos` were all clean, four clusters at a time: its 24 seeds four times, and 18 scripted runs.
Counts like these rule out one failure in 50 for most packages. **They do not rule out one in 500.**

## The checker

The second of the two failures was `TestACertificateThatHoldsWithABitChangedStillCoversEveryRun`. It flips 400 seeded
bits in a certificate, and requires that some flip be seen to do harm. But the seed fixed only the flips: 200 searches
with 32 workers wrote 200 different files, and in 3 of 40 no flip did harm. One worker wrote the same file 200 times.
So the test now flips bits in both, checks the meaning of each as before, and requires the harm in the fixed one.

Then the packages ran on four cores, with 2, 8 or 32 threads, and none failed: `proof` 170 times, `crosscheck` 52,
`internal/model` 114, `replica` 33, and each of the others from 171 to 6,038. The searches under the tag `long` ran only
as part of `.ci/run`.

## What was left

- In the first ten minutes the load average reached 267. Then a run of `lab/chaos` and one of the probes missed deadlines,
  and six more stories of the node failed: four that got no answer in a minute, one that took a starved node for dead, and
  the count of ballots. We left those. Probes and tests of the server that ask once still fail if a node stalls for 1.5 s.
- `TestAPausedNodeIsDownToOthersButBlamesNobody` did not fail again in 419 runs, and reading gave no cause.
  If it does, the paused process now prints its stacks and how it ended.
- The nearest margin is that of `TestACrowdOfCallersKeepsANodeFullAndIsSeldomShed`, which runs on the real clock:
  at most 1,204 of 1,500 in 114 runs.

## Wrong guesses

- *The client's simulations will be the worst,* since they have thresholds and unseeded chance. None failed.
- *The flood's test raced with repair's first reading of a counter.* There is no such reading. The cure happened to be the same.
- *Ballots are wasted if the proposals straddle two flushes, or the process stops for 0.6 s, or all suspect one node.*
  We forced each of these, and none gave more than 109.
