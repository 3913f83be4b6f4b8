# Shed waits of the Go client went back to the full node

**Found by** a rerun of [an earlier case](go-waits-that-are-shed-spin.md) on a crowded machine.

**How it showed.** With 12,000 waits on three nodes, which have room for 16,000, the client sent up to 15,000 requests a second where 2,400 are needed, and took up to 0.40 cores.
Release 0.3.0 has the fault too: seven of its nine runs sent 7,300 to 13,500.

**Causes.** There were two.

- A shed wait became a plain read, and `Wait` then began anew at the slot's best replica, which was the full one.
- A node that was slow for a moment became a suspect, and the client moved the 5,000 waits that it held. Each move took a plain read, and those made the next node look slow.

**Fix** (`client/waits.go`). A link remembers for 10 s how many waits its node held when it shed one. Further waits, and the shed one, go to a replica that is not known to be full.
An overtaken node keeps its waits if it shows within 0.5 s that it reaches a majority.

| option | outcome |
|---|---|
| Take a shed wait to each other replica in turn, and remember nothing | When all nodes were full it tripled the shed waits, to 130 a minute for each, where a test allows 70. |
| Have `Wait` begin at the next replica after each early answer | Not built. Each shed wait would still cost a plain read, and would stay in a far region. |
| Remember each node's room | Eleven of twelve runs sent at most 3,600 requests a second. The other sent 12,900, and a trace of further runs showed the second cause. |
| **That, and an overtaken node keeps its waits** | Chosen. Nineteen runs sent at most 4,700 a second, with some 200 runnable threads on the machine. |

**Tests.** `TestAWaitThatIsShedGoesToANodeWithRoom`, `TestWaitsFindTheirRoomAgainWithoutAPlainRead`, `TestWaitsLeaveAnOvertakenNodeOnlyIfItStaysSilent`.

**Cost.** Waits leave a node that is frozen or cut off 0.5 s later than the other calls do. Room that other callers leave at a node may go unused for 10 s.
If all of a slot's replicas are full, its wait still learns of the decision up to 2 s late.

## What remains

In three of those nineteen runs the client took 0.28 to 0.51 cores, though it sent at most 2,700 requests a second. We have no profile of those.
In a milder run most of the time went to moving queued reads from one suspect to the next. So we suppose that the starved nodes had yet to answer the first 12,000 reads.
