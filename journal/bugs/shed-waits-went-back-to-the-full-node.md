# Shed waits of the Go client went back to the full node

**Found by** a rerun of [an earlier case](go-waits-that-are-shed-spin.md) on a crowded machine.

**How it showed.** With 12,000 waits on three nodes, which have room for 16,000, the client took up to 0.40 cores, and 0.32 in another of three runs. Release 0.3.0 has the fault too: one of its three runs sent 8,600 requests a second, where 2,400 are needed.

**Cause.** A shed wait became a plain read, and `Wait` then began anew at the slot's best replica, which was the full one. On a quiet machine the slots spread evenly, so no node was full.
On a crowded one, round trips differ enough for one node to seem nearest for all slots. The plain reads then added load, and a node that became a suspect lost all the waits that it held.

**Fix.** A link remembers for 10 s how many waits its node held when it shed one (`client/waits.go`). Further waits, and the shed one, go to a replica that is not known to be full. The Python package, which we read for comparison, already treats a shed wait as a refusal.

| option | outcome |
|---|---|
| Take a shed wait to each other replica in turn, and remember nothing | It cured the case. But when all nodes were full it tripled the shed waits, to 130 a minute for each, where a test allows 70. |
| Have `Wait` begin at the next replica after each early answer | Not built. Each shed wait would still cost a plain read, and would stay in a far region. |
| **Remember each node's room** | Chosen. The client took FIGURES. |

**Tests.** `TestAWaitThatIsShedGoesToANodeWithRoom`, `TestWaitsFindTheirRoomAgainWithoutAPlainRead`.

**Cost.** Room that other callers leave at a node may go unused for 10 s. If all of a slot's replicas are full, its wait still learns of the decision up to 2 s late.
