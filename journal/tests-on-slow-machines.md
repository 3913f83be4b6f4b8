# Tests on slow machines

The checks passed by hand, and then failed in a fresh clone, where they took 2.4 times as long. That was a real fault, in [waiting reads](waiting-reads.md).
So we looked for the others under far worse conditions.

## How

- **Stolen time.** On eight cores, a real-time thread took 40 or 60% of each in slices of up to 40 ms, and all of them for up to 400 ms every ten seconds.
  With `OMP_NUM_THREADS=32 GOMAXPROCS=32`, `.ci/run` starts as much at once as on 32 cores.
- **Freezes.** Packages whose nodes share the test's process ran again and again on one or two cores with 16 or 32 threads, with and without the race
  detector. A script stopped the process every second or two, for up to 0.2 to 1 s.
- **A slow disk.** All the clusters shared one of 3,000 operations a second.
- **Many copies.** Forty copies of one story side by side turn a failure in a thousand into one a minute. Whole processes each need a network
  of their own (`unshare -n`), or they run out of ports and dial each other's nodes.

## What was found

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

## What was left

A second reader checked each change to a story about faults. These we did not touch. [A later hunt](tests-that-fail-by-chance.md) took some up.

- `TestWhenAllDisksGrowSlowNoRoundIsRivalled` failed with freezes of up to 0.6 and 1 s, and never with up to 0.4. A frozen node is rightly rivalled.
- On the slow disk, `slow-reads` once refused 3 of 58,633 requests that were [owed an answer](retrying.md#three-ways-that-were-left).
- `deaf`, `slow-disks` and `three-return` each held alone with 40% stolen. Side by side, as the job `chaos` would run them, all three missed deadlines, so it does not.
- `TestAPausedNodeIsDownToOthersButBlamesNobody` once never saw its neighbour return. That was on a machine that others shared, and it did not recur in 4,000 runs. The cause is unknown. It now prints the log.
- Most tests of the server ask once, so a stall of 1.5 s fails them with a 503.

At the end the jobs `test`, `race`, `long` and `chaos` passed on `d0cc3f8` at the first try, with 40% stolen.

## Time

The jobs that only compute now run side by side, after those with deadlines.
On two cores `go test ./...` took 3 min 55 s, of which a third was idle: two tests at a time waited for timers. With six at a time, and no debugging tables in
the binary that seven packages link, it took 2 min 53 s.

## Wrong guesses

- *The machine was 2.4 times slower.* We never showed that. A run by hand takes results and builds from Go's caches, and a fresh clone does not.
- *Stalls of the disk are the danger.* In over an hour with the machine fully loaded, no flush of a small file took more than a quarter of a second.
- *A story that waits for every event cannot depend on speed.* It can, if a majority may leave out the node that it is about.
