# Sparing the other sets

When a set of five lost its majority, the p99 of the other sets rose to five or seven times the healthy one. [We had blamed](giving-way.md#two-goals-that-are-still-missed) the senders' cores, without showing it.

## Telling the causes apart

Ten nodes ran `frozen-set` with mutual TLS, each set on three cores of its own. A crowd of 400 Go clients in one process offered 8,000 slots a second. Two witnesses had a core apart from it.
One was a single Go client with 600 slots a second. The other sent 300 in HTTP/2, only to the sound nodes. Each cell is the worst second's p99 of the sound set's calls, in ms.

| | healthy | in the freeze | in the 3 s after the thaw |
|---|---|---|---|
| the witness in HTTP/2 | 4 to 6 | 19 | 21 |
| the witness in Go, three runs | 3 to 41 | 461; 819; 1,319 | 14; 34; 12 |
| the crowd, on five cores, two runs | 3 to 6 | 618; 440 | 295; 264 |
| the crowd, on two | 13 to 32 | 223 | 1,253 |
| **now:** the witness in Go, two runs | 4 to 16 | 29; 8 | 23; 18 |
| **now:** the crowd, on five cores | 4 to 6 | 11; 18 | 356; 272 |

So there were two causes, and the sound nodes were neither.

**In the freeze it was the Go client.** A call that the surviving replicas refuse goes on to a node without a seat, which may have a way to the others. That node holds it in its line for the frozen set, and sheds it after 850 ms.
The client took that for an overload of the node. It narrowed the link's window to the few calls in flight, and put the shed call at the head of the queue, so the node's own calls waited behind it.
Now such an attempt takes no room in the window, its 429 is a refusal like any other, and it makes nobody a suspect (`attempt.relay`). In the client's own simulation, the longest wait in the sound set fell from 2.6 s to under 20 ms.

**At the thaw it is the sender's process.** The crowd's p99 is over ten times that of witnesses which ask the same nodes at the same time, and four times as high again with two cores in place of five. That process was itself late by 70 to 145 ms at its p99, and by 751 on two cores.
It sends a backlog of some 35,000 calls at once, and takes in their answers. We did not change that. A crowd of real clients has a process for each.

## A rule that stays

The client sends no late call through a node without a seat while a replica responds (`awaitsSoundReplica`). That was made for the same symptom. Without it, one run now gave 15 ms in the freeze, so it no longer buys that.
It stays because relayed calls have no window, and it is what keeps them few when a set is only overloaded. We did not measure that scene without it.
