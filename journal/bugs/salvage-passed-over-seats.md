# A salvage passed over seats that its node had yet to learn of

**Found by:** not recorded.

**How it showed.** A node had gained seats when another was removed. Later its store was damaged, and a second node lost
its disk. They started before the third. After `accept-loss`, rivals won slots whose decisions were whole in the damaged files.

**Cause.** The node's map was in the damaged store, so it began with the seats in its old cluster file. It salvaged those,
and noted for the whole node that the salvage had ended. The replicas that it started on learning the map got nothing.

**Fix.** Each replica has its own note, and one that starts later is salvaged in its turn (`node/repair.go`). An accepted
loss waits for that.

**Test.** `TestASeatThatANodeLearnsOfAfterASalvageIsSalvagedToo`.

**Cost.** The damaged files may be read more than once.
