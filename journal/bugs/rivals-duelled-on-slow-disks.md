# Rivals duelled on slow disks, across a cut or a long link

**Found by** a model-run test of the core. Release 0.4.0 has it too.

**How it showed.** With flushes of 150 ms and one link cut, 72 of 600 proposals that raced at its two ends got `503`, and a slot stayed undecided for up to 9.5 s. It began at flushes of 40 ms.
One node with round trips of 400 ms did the same to callers of the four others.

**Cause.** A preempted round left a rival that it cannot hear as long as it had taken itself, which is one phase. The rival needs two, so they preempted each other in step.
And the distant node took the others for too far to wait for, as they did it. It should have stood back, but a link that is steadily long counted as sound.

**Fix** (`host/rivals.go`). A round that is preempted by a live rival across a failed link leaves it both phases, for at most a second, and new requests wait with it.
The rival is live if its ballot came after this round's. One that was there before may be a dead round's, and still costs no wait. And a node stands back if it is too far from a majority.

| of 300 races on a simulated clock, those without a decision | flushes of 40 ms | 150 ms | 250 ms | after the fix |
|---|--:|--:|--:|---|
| one cut link | 24 | 33 | 38 | none; the longest takes 1.47 s |
| the same, and a node is down | 37 | 47 | 56 | none; 1.5 s |
| three cut links and five rivals | 102 | 111 | 121 | none; 1.48 s |
| one distant node | not run | 36 | 46 | none; 1.24 s |
| all nodes 400 ms apart, which is beyond promise 4 | 115 | 163 | 191 | 7 at 150 ms, and 91 at 250 |

A distant node's read still does not wait for a slot's first round, as an existing test requires. With that wait too, the last row had none.

**Test.** The simulator's draw `duels.diff`, in CI. Without the fix 38 of its first 40 seeds break promise 4, and with it none.
The table is from a test on `testing/synctest`, which we did not keep: its clock stops for good if a lock is awaited during a slow flush.

**Cost.** If such a rival dies in its round, the call waits up to a second before it takes over, where it waited up to half of one.
