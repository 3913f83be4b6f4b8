# A new node's status had `null` for its replicas

**Found by** a reproduction of another bug, whose script failed on it.

**How it showed.** `/v1/status` gave `"replicas": null` while the node ran none, where the interface promises a list.

**Cause and fix.** Go writes a list that was never made so. It is now made. **Test.** `TestTheStatusOfANodeWithoutReplicasHasAnEmptyList`. **Cost.** None.
