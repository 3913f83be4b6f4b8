# Tests on slow machines

The checks passed on the machine at hand, and failed on one that took 2.4 times as long. That was a real fault, in [waiting reads](waiting-reads.md).
So we looked for the others under far worse conditions.

## How

- **Stolen time.** On eight cores, a real-time thread took 40 or 60% of each in slices of up to 40 ms, and all of them for up to 400 ms every ten seconds.
  With `OMP_NUM_THREADS=32 GOMAXPROCS=32`, `.ci/run` starts as much at once as on 32 cores.
- **Freezes.** Packages whose nodes share the test's process ran again and again on one or two cores with 16 or 32 threads, with and without the race
  detector. A script stopped the process every second or two, for up to 0.2 to 1 s.
- **Many copies.** Forty copies of one story side by side turn a failure in a thousand into one a minute.

## What was found

| what failed | cause | now |
|---|---|---|
| The store's tests, with a panic | **The system.** Closing a store cancels the compaction after a discard. Pebble had already picked it, and panics if told to start it. | The store starts none once it closes. The new test failed in 16 runs of 16. |
| `TestSilentStrangersAreBoundedAndSentAway`, with 1,064 connections of 1,024 | **The system.** A stranger's place was given away before its connection was closed. | It is closed first. |
| The long test of damaged stores, killed at 27 GB | A test keeps its subtests' clean-ups, and each held a store with a filter of 8 MiB. | 0.4 GB |
| `TestAGroupDoesNotFormAnewAroundASeatThatIsChangingHands`, 4 times in 1,040 | It wiped two disks of three, and supposed that the third had the decisions. The two had made them alone. | It and its neighbour wait for the third. |
| `TestClientsThatAskAtOnceEachGetTheirOwnAnswer`, with 503s | The race detector's searches ran beside it. | It asks again, and the searches run apart. |
| 4 of 24 seeds of `verdict chaos` | Thirteen clusters began at once. Three seeds had refusals after 2.0 to 2.1 s. | Eight at once, with the same seeds. A node's longest wait is 1.85 s, down from 1.9. |
| Nothing yet | A search of `verdict check` gets 150 s by the clock, and the slowest hunt of a planted bug took 180 s in all. | The checks give it an hour. |

## What was left

These are fault tests, and we did not loosen them.

- `TestWhenAllDisksGrowSlowNoRoundIsRivalled` failed with freezes of up to 0.6 and 1 s, and never with up to 0.4. A frozen node is rightly rivalled.
- `TestAOneWayCutIsDownAtBothEndsUntilItHeals` lost a message, in one copy of 875 with freezes of up to 1 s. It seems that the message waited for a dial from the time of the cut.
- Seed 17 once had two refusals after 2.09 s, with stolen time. A node may wait 1.85 s, and the judge excuses only stalls of over 250 ms.
- `TestAPausedNodeIsDownToOthersButBlamesNobody` once never saw its neighbour return. It did not recur in 1,200 copies, and the cause is unknown. It now prints the log.
- Most tests of the server ask once, so a stall of 1.5 s fails them with a 503.

## Time

The jobs that only compute now run side by side, after those with deadlines.
On two cores `go test ./...` took 3 min 55 s, of which a third was idle: two tests at a time waited for timers. With six at a time, and no debugging tables in
the binary that seven packages link, it took 2 min 53 s.

## Wrong guesses

- *Stalls of the disk are the danger.* In over an hour with the machine fully loaded, no flush of a small file took more than a quarter of a second.
- *A story that waits for every event cannot depend on speed.* It can, if a majority may leave out the node that it is about.
