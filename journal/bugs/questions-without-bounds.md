# A hung disk hung watchers and leaked threads, and waiting seals silenced nodes

**Found by** model-run tests of the feed and of the cluster.

**How it showed.** At a node whose reads hung, a watcher had 0 of 2,000 decisions a minute after the majority was back, and six listings left 1,214 threads.
With 250 seals waiting for a stopped group, live nodes showed as down, and `node lost` took one of them.

**Cause.** `RPC.AskWhile` called the handler directly for its own node, with no deadline and no bound. Two callers wrapped that in a goroutine,
which they abandoned. Other nodes' questions shared 256 places, whatever their topic, and the rest were dropped.

**Fix.** A question to the node itself has the same deadline as any other, and holds a place until its handler returns. It waits for a place
within that deadline, so a burst on a sound disk is not refused. Each topic has 256 places for other nodes and 256 for the node itself.
Orders that have failed three times share half of their topic's places, so that a new order for a sound group gets through.

**Tests.** `TestQuestionsToAHungDiskEndAreBoundedAndHoldUpNoOthers`, `TestOrdersThatHaveLongWaitedLeavePlacesForANewOne`.

**Cost.** A goroutine for each question to oneself. No proposal or read asks one. A node's own disk now has 1.5 s for a page of a listing, as the others have.
A hung disk can hold up to 512 threads for each topic that reads it. With over 128 waiting orders, some end up to 10 s after their group is back.
