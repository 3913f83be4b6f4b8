# `accept-loss` overlooked strangers, and the damaged files of a node without a seat

**Found by:** not recorded.

**How it showed.** A node had handed a seat over, and had the last copy of a decision. It was up, and after `accept-loss` a rival won that slot, if the copy was in
its damaged files, or if it no longer shared a group with the nodes that were given the command.

**Cause.** A salvage merged only through a replica, and that node runs none. And only neighbours were copied, since only their links show whether to wait.

**Fix.** When a loss asks for a group, such a node salvages that group into its store, and its pages say so until it has (`sparePage` in `node/seating.go`). The records
are spare ones, and are discarded like any. And a loss copies every member. The command first asks the strangers who is there, and the node keeps links to all
until the loss has taken effect (`keepLinks` in `node/gossip.go`).

**Tests.** `TestALossKeepsWhatIsInTheDamagedFilesOfANodeWithoutASeat`, `TestALossKeepsWhatANodeHasThatSharesNoGroup`,
`TestALossWaitsForANodeThatSharesNoGroupAndFailsAfterTheWord`, `TestALossDoesNotWaitForANodeThatSharesNoGroupAndIsDown`.

**Cost.** Only once the members have changed. The command takes up to 1.5 s more for each 128 strangers that are silent. The loss waits for any member in reach whose store is
not open, whose damaged files cannot be read, or whose disk has no room for what they hold. The `503` names it.

A node whose removal has ended was [still not asked](accepted-loss-overlooked-a-removed-node.md).
