# An import exited 0, and the cluster had none of it

**Found by:** not recorded.

**How it showed.** `verdict import` said "Imported", and the new cluster lacked the decisions, when one endpoint was any of these:

- A server that is no node, and answers everything with `200` and some JSON. `verdict conflicts` then found none, too.
- A node of 0.1.0 in another cluster, such as the one that was exported. A pin did not help, and `verdict export` gave that cluster's decisions.
- A node that is left over from the exported cluster, and has no majority. It has each line's decision, and says so by itself.

**Cause.** An operator's command took an answer that names no cluster, since 0.1.0 gives such. And it took the word of a node
without a majority.

**Fix.** Such an answer counts only if the same address gives the right cluster's map (`admin/admin.go`). A pinned command finds that out before it sends
its request. An import first gets a current map, and keeps to that cluster.

**Tests.** `TestNoCommandBelievesAServerThatIsNoNode`, `TestAPinKeepsCommandsFromAnotherClusterOfTheFirstRelease`,
`TestANodeOfTheFirstReleaseGivesNoCurrentMapWithoutAMajority`, and the script `left-over`.

**Cost.** One more request for an import, or with a pin and a single endpoint, and one after each answer of 0.1.0. An import does not begin while the group that
decides the next map has no majority.
