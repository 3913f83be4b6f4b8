# A busy node sat on waits that were decided

**Found by** a model-run test of the server.

**How it showed.** A node under load stood still for 5 s, while 300 awaited slots were decided. 133 reads still waited 40 s later, and ended only with the load.

**Cause.** News of a decision was sent once. A poll was the only cure for lost news, and a busy node with over 64 awaited slots polled none.

**Fix.** News is repeated each second while a read waits, by the node's own replica and by the one at which it subscribes, from the disk if need be. That also repeats a poll that was refused.
In place of each poll that it leaves out, a busy node subscribes at another replica. It still polls 64 slots a second, for a value that is chosen though no replica knows it. All 300 reads now end in 2.1 s.

**Test.** `TestABusyNodeEndsTheWaitsWhoseNewsItMissed`.

**Cost.** One look for each awaited slot's record a second, which memory nearly always answers. A busy node sends up to 2,048 more small messages a second.
