# Ends that went out of turn flooded a slow link

**Found by** a model-run test of [the fix for starved results](renewals-starved-results.md).

**How it showed.** 1,000 runs with a time of 6 s ended together with 3,900 bytes each, over a link of 5 Mbit/s with a buffer of 60 kB.
In Python 668 to 831 were *not recorded*, and a rival ran 55 of 100 names again. Go and Node lost over 700.

**Cause.** That fix called an end small if a rate limit counts it as it does a renewal, which is up to 4 KiB. On a link, such an end is over twenty renewals.
All left the queue within one renewal's time. And each that got no answer for 6 s made room for one more, though such ends had filled the link.

**Fix.** In all four clients, both rules hold only for ends of up to 256 bytes. A renewal has about 180.

**Tests.** `TestAnEndThatIsMuchLargerThanARenewalWaitsItsTurn`, `TestUnansweredEndsThatMayHaveFilledTheLinkMakeNoMoreRoom`, `TestAResultThatIsMuchLargerThanARenewalWaitsItsTurn`.
The second rule has a test only in Go.

**Cost.** Ends from 257 bytes to 4 KiB wait as larger ones do, while renewals fill the rate or most groups are stopped.
Under a full rate and on busy cores, 1,000 results of 500 bytes were all recorded in 66 s, and those of 60 bytes in 37 s.

## What remains

The same case still loses results in some runs, as it did before ends could go out of turn. These were not recorded, of 1,000, on cores that other clusters shared:

| Client | Runs |
|---|---|
| Python, before ends could go out of turn | 0, 5, 0, 48, 0, 70 |
| Python, with only the first rule mended | 653, 155, 0, 0, 64, 217, 0, 367 |
| Python, with both | 10, 56 |
| Node at 3 Mbit/s, with both | 0, 0 |
| Go, before ends could go out of turn (the first test's run) | 45 |
| Go, with both, on busier cores | 286, 159 |

In Python the rival still ran 10 and 6 of 100 names again, against 0 to 14 before.
In a trace of a bad run, no end was answered for 3 s at a time while 100 to 300 were open, and an open end's run is not renewed.
TCP's pauses after lost packets may be the cause. That was not shown, and no fix was tried.
