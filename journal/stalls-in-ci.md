# Which tests a stall fails

**The problem.** A run of CI failed in the scene `slow-reads`, just after its recorder had been held up for 0.3 s. That showed [a bug](bugs/a-hiccup-refused-the-losers.md). We then asked which other tests on a real clock such a stall would fail, and who causes the stalls.

## The trial

A script ran a job on eight cores, and stopped all its processes for 0.4 s about every 8 s. That is far more often than any run of CI has shown. Each was one run.

| job | |
|---|---|
| `claims` | passed |
| `long`: `test`, `test/links` and `internal/node` | passed |
| `heavy` | one test was inconclusive, and `TestNoConfirmedDecisionIsLostInABlackout` failed |
| `slow-reads` alone, twice, with a stall every 3 s | inconclusive, with no breach |

The blackout failed with refusals that took 2.02 to 2.05 s, and 43 of those met no stall that the recorder had seen. A node refuses after 1.85 s at most, and the model's searches were running on the same cores.

## Who causes them

A thread that slept for 20 ms at a time was never 100 ms late, on a machine with a load of 40 to 80. But in half an hour, a small flush took over 0.2 s at three moments, and 0.26 s at most, while 1.8 GB of other files were being written out.
The recorder counts a slow flush as a stall, so the output of builds may well cause some. We did not make the runner write that out as it goes: most of it is deleted before it reaches the disk.

What did harm was a stall on cores that were already full. With six busy loops beside four scenes, `slow-reads` had 20 to 1,454 calls shed in each of four runs.

Two jobs filled their own cores. `long` ran four scenes beside two other packages and their builds, and `heavy` ran the blackout beside up to seven other packages.

## The change

No test has changed. The heavy and long tests of `internal/lab/chaos` judge deadlines, so they are now the job `chaos-long`, in the lane of deadlines. The heavy tests that only compute have moved to the job `core`.

The four scenes of disks also take turns there, which takes about two minutes more. Later, with all 32 cores busy, four side by side on eight broke promise 4 without any stall of ours, while `slow-reads` alone had a longest wait of 0.65 s even with stalls.
With stalls as well, scenes side by side then had waits of over 2 s in nearly every run, before the fix and after it. So the fix does not help nodes that are starved.

We left the judge alone. It puts a breach in doubt only if a stall of over 250 ms explains it, and here it was right not to excuse three refusals that a bug had caused.

## A frozen majority that was slow once

In one run of `deployed`, the backlog of a frozen majority in HTTP/2 lasted 10.3 s of the 7 allowed. Two nodes of another test had been left running on other cores, and the generator itself was up to 98 ms late.
On a machine of its own, three runs in turn gave 1.5, 3.1 and 3.8 s for that build (`38632b70`), and 1.5, 2.6 and 3.3 s for `9cc1bbeb`. So no regression is shown, and nor is the cause. The scene is unchanged.
