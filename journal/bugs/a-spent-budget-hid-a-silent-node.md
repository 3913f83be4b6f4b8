# A spent budget of hedges hid a silent node

**Found by** the simulator's seed 200.

**How it showed.** On disks with flushes of 150 ms, two nodes lost power. One proposal of the Go client stayed with a silent one for 1.5 s, and took 2.06 s in all.

**Cause.** The slow disks had used up the client's hedges. A hedge past a mute node is free, but only an unanswered ping shows that, and the next was almost a second away.

**Fix.** A client that holds a hedge back pings the node at once, if it has heard nothing there for half a second.

**Test.** `TestAFrozenNodeIsSoonFoundMuteThoughNoHedgeIsLeft`.

**Cost.** A link with a late call may get two pings a second in place of one.
