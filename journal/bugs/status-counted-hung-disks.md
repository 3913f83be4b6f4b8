# The status counted replicas that could not vote

**Found by** the review of 0.1.0.

**How it showed.** With two disks hung, `verdict status` said that all was well, and `--can-stop` let a third node go. With three nodes
restarted on full disks, the other two passed `/readyz` and showed two spare voters. In the simulator, a call was refused soon after three nodes had lost power.
And new holders that had claimed their seats were taken for lost disks, so the `503` advised `accept-loss`.

**Cause.** A replica believed another's last page for ever. A node with a hung or full disk still answers probes as a voter, and one whose store
is closed answers none. A round also waited for its timer before it asked again a seat that had dropped its request while it could not vote.

**Fix.** A node that cannot use its disk says so to its neighbours (`internal/node/abstain.go`), and in its own report. A page no longer counts once the link has
broken or the store has closed. A seat that begins to vote is asked again at once. `--can-stop` also allows for a vote that a new holder is about to end,
and for a node that is the only one to reach a majority. New holders count as lost only if the old holder is out of reach, and another disk is lost too.

**Tests.** `TestHungDisksCountAsNoVotersAnywhere`, `TestNodesThatRestartOnFullDisksCountAsNoVotersAnywhere`, those in
`internal/node/trouble_test.go`, and `TestHungDisksLetNoThirdNodeStop` with the three after it.

**Cost.** Four small messages a second to each neighbour, from a node in trouble only. `--can-stop` says no more often during a change of members.

**Found by a second reader.** `--can-stop` let an old holder go while its group was stopped and waiting to copy it
(`TestAnOldHolderCannotStopWhileItsGroupWaitsForItsDisk`). The advice to accept a loss counted old holders that were only away as lost disks, and
did not say to bring them back first (`TestNewHoldersAreNotTakenForLostDisks`). [An idle disk](idle-disk-counted.md) has an entry of its own.
