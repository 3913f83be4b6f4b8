# Pacing batches

**The problem.** A node charged all the calls of a batch to the rate limit at once, and refused those that would have waited over 250 ms. The proxy gave a whole batch the 2 s of one call.
The Go client had no batches, and a goroutine for each call made them all share 10 s.

These are single runs of one batch of 1,000 proposals over HTTP, with five nodes on three busy cores.

| rate at each node | through | won at `d01b7dfa` | won now | in |
|--:|---|--:|--:|--:|
| 100 | one node | 43 | 1,000 | 9.8 s |
| 25 | one node | 24 | 1,000 | 39.3 s |
| 100 | the proxy | 228 | 1,000 | 3.3 s |
| 5 | the proxy | 95 | 1,000 | 38.2 s |

With no limit, in three runs of each in turn, the median batch of 10 took 4.0 to 4.9 ms before and 3.2 to 4.1 after. One of 1,000 took 51 to 62 ms before and 52 to 67 after. The machine's noise is larger than either difference.

**At a node,** the batches of an identity take turns, and each turn is charged 20 ms of the rate. To charge a whole batch ahead would have been shorter, but a debt of 10 s would have
had all the identity's single calls refused meanwhile. The packages hedge a batch that is slow, so a paced one would look like a frozen node to them. `Prefer: wait=0` lets a client keep its own pace.

**In the Go client,** the first design gave each call its own 10 s, and tried it again if it timed out in a queue. On simulated nodes that served 250 calls a second in all, only 6,797 of 8,192 won.
The guess that a timeout for each call is enough was wrong, since calls spent it waiting for their turn. Now a call of a batch has no deadline. Every 10 s it ends if its group is out of reach, or if the whole batch stands still.
All 8,192 win, even at five calls a second. On real nodes 300,000 took 15.6 s, 1,000 took 39 ms, and 10 took 2.6 ms (`go test ./test -run - -bench ProposeMany`).

**In gRPC,** a library fails an answer over 4 MiB with `RESOURCE_EXHAUSTED`, which is also the code of overload. A caller that pauses and retries never ends.
To refuse the whole batch would hide its wins, and a streaming method would not help existing callers. So the node leaves out the results that do not fit, and gives each a problem of its own type.

## Several batches at once

All of the above was tried with one batch at a time, and each batch judged progress by its own answers. That guess was wrong: a batch that queues behind others of its client
hears nothing, though the cluster is healthy. Now it goes by the client's answers while it is only waiting for room. The proxy also ignored `Prefer: wait=0`, so a package took it for frozen.
These are single runs, with five nodes on three busy cores.

| client | rate at each node | batches | won before | won now |
|---|--:|---|--:|--:|
| Go | 50 | 25 of 200 | 2,615 | 5,000 |
| Node, Java | 20 | 80 of 30 | 2,340 and 2,377 | 2,400 |
| Node, through the proxy | 20 | 1 of 2,000 | 0 | 2,000 |
| Node, through the proxy | 50 | 25 of 200 | 4,130 | 5,000 |

`once` reads ahead in a batch, but has one deadline. With the batch's renewed timeout, a call that was given 10 s took up to 24.
