# Appends to many chains stayed overloaded

**Found by** a surge of ten times the capacity, on five one-core nodes with mutual TLS. Each append began a new chain.

**How it showed.** The nodes served 5,200 appends a second, and were offered half of that, with the surge for 3 s. In it they served 1,700 a second, which is less than the steady load. So 16 s after the surge they were as overloaded as in it.

**Cause.** Rooms shrank only while the node's lines stood. Real nodes have thousands of slots at work before any line forms, so each of an append's five steps took about 200 ms.
We did not trace where the capacity went. An append that takes over 500 ms is given to a second sequencer, which is our guess.

**Fix.** A call that is 400 ms old also shrinks its room while the node is only short of processor time, but to no less than 128 seats for two threads.

| a call is late on a busy node after | served in the overload, a second | normal after the surge, whose callers wait 10 s |
|---|--:|---|
| never | 1,700 | not in 16 s |
| 400 ms (chosen) | 3,900 | 11 s |
| 200 ms | 4,200 | 13 s |

Each is one run. The longer time leaves calls across regions alone.

**Test.** `TestARoomShrinksByLateCallsInAnOverloadAndOpensAgain`.

**Cost.** On a node whose cores are full, and whose calls also wait for slow disks or a stopped group, only 128 calls of a kind are at work for two threads. The others get `429`.
