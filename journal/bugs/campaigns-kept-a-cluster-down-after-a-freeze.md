# Campaigns kept a cluster down after a freeze

This bug is open. Release 0.4.0 has it too. No answer is wrong.

**Found by** a model-run test of overloads on real nodes.

**How it showed.** Five nodes and the load shared four cores, and could serve 1,500 campaigns a second. Four Go clients campaigned, each time for a new election, and resigned at once, with a timeout of 20 s.
Three nodes were frozen for 5 s. At 700 or 1,000 a second, about 90% of the later campaigns were late or failed for as long as the load lasted, in 7 runs of 7. At 400 that happened in 1 run of 3.
Another client's appends, claims and `once` were late too, but not its plain proposals. With a timeout of 3 s the cluster recovered in 3 s.

**Cause.** Not found. A campaign that has queued for two fifths of its lease is repeated, and renewed meanwhile, which adds to the load. But that is not all, since a lease of 120 s causes no repeat and the bug stays.
With that lease the simulated nodes send as many messages as when they are full, refuse most calls, and complete a fifth to a half of their capacity. So most of their work is wasted, and we do not know on what.

**What was tried,** in the simulator, with the test's draw:

| change | seeds that failed | p99, 11 s after the freeze |
|---|---|---|
| none | 4 of 4 | 18 s in seed 4 |
| a timeout of 3 s, as a control | 0 of 2 | under 0.5 s |
| a lease of 120 s, as a control | 2 of 2 | 16 to 18 s |
| the repeat takes the lane of resignations, ahead of new campaigns | 4 of 4 | 18 to 20 s |
| resignations pass the room of campaigns | 2 of 2 | 19 to 20 s |
| the least delay of a request's hedge is a minute | 2 of 2 | 18 s |

**Test.** `TestKnownIssueCampaignsWithLongTimeoutsProlongAFreeze`, which is expected to fail.
