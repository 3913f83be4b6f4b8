# An import that raced the opening left a log without its bridges

**Found by** a model-run test of the fixes to imports, as a lead. No release had it.

**How it showed.** An import into a restored cluster named its long logs of `once` while `verdict open` ran. Both succeeded, and a log kept a gap that hid its result.

**Cause.** [The opening bridges the logs](restore-bridged-too-early.md) that it has listed, and then decides the next map. Nothing kept a log from being named in between.

**Fix.** After it has noted the logs, a node has one more version of the map decided, and fails if the cluster is open by then. An opening lists the logs again for each version that it proposes.
So the log is bridged, or the import fails, and its next run bridges the log itself.

**Test.** `TestALogThatIsNamedAsTheClusterOpensIsBridgedOrRefused`.

**Cost.** An empty version of the map for each thousand long logs that are imported between a restore's end and the opening.
