# A node's own drain stopped a group that a restart would not

**Found by** a model-run test of the operator's tools.

**How it showed.** Two nodes of five were dead. A third, with `--drain-at-stop`, was restarted and kept its rollback counter. The group refused until a dead node returned, or until `node lost` and a `vouch`.

**Cause.** A parked replica needs three witnesses, and two were left. At `SIGTERM` a node cannot know whether its counter will survive: a container's restart keeps it, and a new pod does not.

**Fix.** At `SIGTERM` a replica only pauses if its group runs on three votes, and neither other seat could be a witness (`host/stopping.go`). A seat that left with a drain counts as a witness, so a whole cluster's shutdown still parks everything.
A node now tells its neighbours of its drain before it exits, since the map cannot once the control group has stopped. `SIGUSR1` means a reboot, and always parks.

| option | outcome |
|---|---|
| Stop plainly whenever `--can-stop` says no | Not built. It says no to the last three nodes of every whole shutdown, which is what parking is for. |
| Let a parked replica with a current counter vote beside two others | Unsafe, by the story of [a vouch for a parked disk](../parking.md#a-vouch-for-a-parked-disk). |
| Store in the mark that those two must be among the witnesses | Not built. It may be safe, but needs a new rule in the core and its proofs, and waits if one of the two dies. |
| **Pause, for each group, only beside two failures** | Chosen. |

**Tests.** The four in `internal/node/stopping_test.go`, such as `TestANodeThatDrainsItselfBesideTwoFailedOnesVotesAfterARestart`.

**Cost.** One case is worse. If the counter is lost, and only one of the two failed nodes returns, after a reboot, the group waits for the fifth or for a `vouch`. A parked replica would have gone on.
We accept that: such a group has stopped under either rule, and a `vouch` alone now starts it, where `node lost` was needed too. A stop takes up to 0.5 s more beside a frozen neighbour.

## What remained

If one of the two absent nodes was drained, the replica parked, and waited after a plain restart. [Sponsors](../sponsors.md) have since mended that.
