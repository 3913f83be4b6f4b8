# Each seal or retirement held memory in every replica

**Found by** a model-run test of the operator's tools.

**How it showed.** With 100 replicas, each order cost a node 19 kB until a wider one covered it. After several thousand, a small node closed its clients' connections.

**Cause.** Every replica built a tree of markers of its own, though the groups of a node hold nearly the same ones.

**Fix.** The store keeps each branch of those trees once, in a table of weak pointers (`store/markers/shared.go`). After a flush the replica takes the store's tree, if the digests agree.

| option | outcome |
|---|---|
| Share whole sets by their digest | Not built. The seal of one slot goes to one group, whose set then matches no other. |
| Share with the union of a node's markers | Not built. A wide marker in one group would hide the narrow ones that the others hold. |
| Refuse orders past a limit | Not built. An order no longer costs memory for each group. |
| **Share equal branches** | Chosen. |

**Tests.** `TestAnOrderHoldsMemoryOnceInANode` has the load and the limit of the known issue's test, and measures 2 kB. `TestGroupsThatDifferShareTheirCommonMarkersAfterARestart`, `TestSharedSetsKeepTheirOwnMarkers`.

**Cost.** A flush that has markers hashes the branches that changed. Any other tests one more flag. A replica that catches up holds its own copy until its next flush.
