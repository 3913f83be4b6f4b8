# New claims waited behind the backlog of a surge

**Found by** the measurements of [the gate](../one-gate.md#admitting-a-claim).

**How it showed.** Five one-core nodes served 84 claims of 1,000 names a second, and four Go clients offered half of that, with three times the capacity for 3 s. For the next 12 s over half of the *new* claims were late, by up to 8 s.

**Cause.** The client had a rule for surges, by which the newest and the oldest call take turns. It never applied to claims.

1. Each link judged by itself, from its own answers. With four answers a second, half a second's gap often passed for an outage.
2. A call that a node shed joined the queue anew, so no call ever seemed old, and none that was shed counted as new.
3. Half of the turns are too few for a load of half the capacity, and shedding leaves a window that is one call wide.

**Fix** (`client/queue.go`). A lane of requests judges a surge over all its links, and a call keeps its age. Once fewer calls begin than are answered, fresh calls take every turn that they need, and may pass a full window, one for each answer.
After a node has shed a fresh call, the backlog leaves it alone for a moment.

| new claims in time, from 2 s after the surge | |
|---|---|
| before | 17 to 20 of 42 a second |
| a call keeps its age, and fresh calls get seven turns of eight | 23 to 27 of 47 |
| and the lane judges the surge | 29 to 46 of 45 |
| and fresh calls pass the window | 38 to 47 of 42; with one client all 440 of three runs |

On simulated nodes that serve 200 calls a second, 30 to 51 of 500 were late before, 3 to 19 with those three steps, and at most 5 once the backlog also left the node alone.

**What failed.** *Fresh calls may go first throughout a surge.* By our reckoning, callers who each wait for their answer would then have starved each other: a few stay fresh for ever, and the rest get one turn in eight.
So the rule holds only while the backlog ebbs, which theirs never does. That costs about a second.

**Tests.** `TestNewRequestsAreInTimeSoonAfterASurgeThoughNodesShed`, and `TestCallersWhoBeginTogetherAndWaitForEachAnswerDoNotStarveEachOther`.

**Cost.** The backlog itself waits longer, and a few more of its calls reach their timeout.

## What remains

The figures above are from before the rule of the ebb. With it, and four clients, 30, 2, 11, 0, 6 and 19% were late in six runs on a crowded machine. So the goal of 2 s is not met in every run, and we did not find why.
A client can order only its own calls. With 200 clients, 86 of 190 and 95 of 187 new claims were late from 2 s to 7 s after the surge.
A header could tell the nodes which calls are late already. We did not build that: a node cannot tell an ebb from a crowd that waits for each answer, which it would starve.
