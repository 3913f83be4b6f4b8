# Simulating wrong clocks

## The problem

The processes of one machine share its clock, and so did the simulated nodes. Each fault that needs two clocks was found by reading or with a patched build: [takeovers of live owners](bugs/skewed-clocks-took-over-live-owners.md), and [a first watermark](bugs/a-first-watermark-trusted-two-clocks.md).

## The options

| option | outcome |
|---|---|
| Rewrite the product's calls of `time.Now` | Not built. It misses the libraries, and the times that timers deliver. |
| Add a skew to the simulated clock as it was | Wrong. We had guessed that it has a monotonic reading, but `testing/synctest` leaves that out, so each jump would have moved every deadline. |
| **Give `time.Now` both readings, and skew only the wall clock, for each process** | Chosen. It is five lines in `runtime.diff`. The product now meets times like those of a real machine, in every seed. |

Half of the seeds draw a bound, from a second to eleven years, and each machine is right, ahead or behind within it. In three of four of those, some clock jumps every 0.5 to 10 s until the run ends. This excuses no promise.

## What it found

| seeds | failure | cause |
|---|---|---|
| 25 of the first 400 | The feed was called complete too early. | The judge's: the time is by a node's clock. It now allows for the bound, and requires at any skew that the time is after the watch began. Writing that rule showed [a real bug](bugs/a-cursor-from-a-fast-clock-was-complete.md). |
| 1 of 1,000 | A retention rule was never set. | The operator's: the clocks were over a minute behind, and rightly refused the true time. It now repeats the command with an earlier watermark. |

After that, 2,500 further seeds that all had wrong clocks broke nothing.

## What it leaves out

The callers and the operator have the true time. No monotonic clock drifts or stands still. The simulated nodes have no certificates, which a wrong clock would make invalid.
