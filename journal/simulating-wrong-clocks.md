# Simulating wrong clocks

## The problem

The processes of one machine share its clock, and so did the simulated nodes. Each fault that needs two clocks was found by reading or with a patched build: [takeovers of live owners](bugs/skewed-clocks-took-over-live-owners.md), and [a first watermark](bugs/a-first-watermark-trusted-two-clocks.md).

## The options

| option | outcome |
|---|---|
| Rewrite the product's calls of `time.Now` | Not built. It misses the libraries, and the times that timers deliver. |
| Add a skew to the simulated clock as it was | Wrong. We had guessed that it has a monotonic reading, but `testing/synctest` leaves that out, so each jump would have moved every deadline. |
| **Give `time.Now` both readings, and skew only the wall clock, for each process** | Chosen. It is five lines in `runtime.diff`. The product now meets times like those of a real machine, in every seed. |

Half of the ordinary seeds draw a bound, from a second to eleven years, and each machine is right, ahead or behind within it. In three of four of those, some clock jumps every 0.5 to 10 s until the run ends. This excuses no promise.

## What it found

| seeds | failure | cause |
|---|---|---|
| 25 of the first 400 | The feed was called complete too early. | The judge's: the time is by a node's clock. It now allows for the bound, and requires at any skew that the time is after the watch began. Writing that rule showed [a real bug](bugs/a-cursor-from-a-fast-clock-was-complete.md). |
| 1 of 1,000 | A retention rule was never set. | The operator's: the clocks were over a minute behind, and rightly refused the true time. It now repeats the command with an earlier watermark. |
| 1 of 32 overloads | The overload outlasted its cause. | The product's: [replicas copied what they had](bugs/clocks-that-differed-made-replicas-copy.md). That seed's draws failed under 20 schedules of 20 with wrong clocks, and none of 20 with right ones. |

The fix of that copying left 2 of 30, against none of 30. We take those for the needless copies that still follow a jump, but have not shown it. So the seeds of an overload keep right clocks, as before,
and `TestKnownIssueAJumpOfAClockProlongsAnOverload` gives them wrong ones.

After the first two, 2,500 further ordinary seeds that all had wrong clocks broke nothing.

## What it leaves out

The callers and the operator have the true time. No monotonic clock drifts or stands still. The simulated nodes have no certificates, which a wrong clock would make invalid.
