# An overload of large values

Offered 3,500 values of 64 KiB a second, five nodes of one core [decided under half of what they could](the-other-interfaces.md).
**Three existing rules counted a large value wrongly.** No rule was added.

## The causes

- **The node read less than it was sent.** A turn of input is 16 KiB, meant for a hundred requests, so one value took four passes through the run queue. A node read about 600 of its
  700 a second. The rest waited at the callers, where no clock of the node sees them. Callers gave up after a second and sent the value again: 1.7 ballots for each answer.
- **Too many calls were at work.** A value of 64 KiB took 33 places, but since the data path was rebuilt it costs some 80 small decisions. With up to 124 such calls at each node a
  flush took 180 ms, and calls outlasted the 500 ms after which they ask a second replica. One node did so 393 times in five seconds; with half of the places, 13 times.
- **Two prompt refusals for each admitted call** run out at three times capacity. The line then fills to its 850 ms.

## Each change

`verdict bench test/deadlines/testdata/large-overload.json --deployed --http frames --callers balancer`, with the data in memory. Each figure is one run of 21,045 proposals,
on a crowded machine where 64 callers in a closed loop got 1,130 a second. Rates include the seconds in which the last callers still wait.

| | decisions a second | attempts with no reply in 1 s |
|---|--:|--:|
| before | 458 | 38,395 |
| A: a value counts a thirty-second towards a turn | 767 | 3,924 |
| A, and B: a body is stored once, in a buffer of its stated length | 468 | 5,651 |
| A, B, and C: one more refusal for each 16 KiB | 549 | 4,249 |
| A, B, and D: a place for each KiB, and the line likewise | 891 | 3,625 |
| A, B, C, D | 1,057; 1,046; 1,162; 1,127 | 722; 88; 83; 184 |
| the same, with the line as it was | 1,215; 1,246 | 24; 128 |
| that, with a place for each 512 bytes | 1,254; 1,169 | 0; 0 |

B shows no gain in the rate. It stays because growing bodies had been 18% of all that a node allocated, and what a body reserves is now its buffer's size.

We chose a place for each 768 bytes, which is nearest to the measured costs. **The price:** a node of one core works on 48 of the largest values at once, and not 125. Where
distance or a slow disk makes a call take 200 ms, that allows 240 a second, about what its core can do. With still slower calls it is less than before. The line keeps its
length.

By then the machine had become quieter, and a closed loop got 1,690 a second. Each cell is decisions a second, and in brackets attempts that were repeated.

| offered a second | before | after |
|---|---|---|
| 3,500 of 64 KiB | 1,361 (1,488) | 1,972 (0); 1,691 (0) |
| the same, from callers that also retry refusals | 1,107 (59,205) | 1,375 (86,231) |
| 22,000 of 32 bytes, 4 KiB and 64 KiB, as 75 : 20 : 5 | 18,660 (0) | 18,727 (0) |
| 22,000 of 4 KiB † | 7,508 (98,618) | 11,611 (0) |
| 2,400 of 64 KiB, the Go client † | 1,580, p50 2.3 s | 1,599, p50 1.1 s |
| 2,400 of 64 KiB, HTTP batches † | 1,080 (26,884) | 990 (29,551) |

† Earlier, with a place for each KiB. With 768 bytes, 4 KiB gave 15,667 (460), and batches 990 (27,294).

In the mixed run 12,500 calls were refused, against 7,200, since fewer wait. When 3,500 a second fell to 600, 38 more calls were refused in the first second, and the next had a p99 of 27 ms.

## Wrong guesses

- **That memory was the cause.** The heap grew because flushes and queues did. With fewer places its target fell from 770 to 450 MB. The store's recent records are still in no budget.
- **That a refusal must come before the body is stored.** After B, storing all bodies is 1% of a node's time. Reading and decrypting them is 6%, which no refusal spares. We did not build it.
- **Keeping the log's buffers up to 16 MiB:** 1,110 and 983 a second, against 1,057 and 1,046.

## What is left

Batches gained nothing, and are a [known issue](../docs/known-issues.md). HTTP/1.1 still counts a value in full towards its turn, and was not measured.

A node may take 1.85 s, so on a real clock no test can demand that nobody waits for one. `TestAnOverloadOfLargeValuesDoesNotFeedItself` demands it on a simulated clock, at four times
capacity. Its slowest answer takes 0.56 to 0.64 s, and took 1.75 s before.
