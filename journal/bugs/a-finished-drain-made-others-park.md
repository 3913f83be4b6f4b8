# A drain that had ended made other nodes park

**Found by** a model-run test of [the fix for a node's own drain](self-drain-stopped-a-group.md).

**How it showed.** Two nodes of five were killed, one of them just after an update. A third, with `--drain-at-stop`, was restarted with its rollback counter, and all groups refused from then on.
A quick rolling restart of the three survivors did the same in one run of four. No answer was wrong.

**Cause.** The stopping node judged its neighbours by old news, and so parked.

- The map shows a maintenance for about a second after its end, and for good if the node dies in that second.
- What a drained node said of its abstention was believed for a second, even after its restart.

**Fix.** A neighbour counts as drained only on its own word (`host/stopping.go`). Once it has announced its drain, the node asks each neighbour in reach that the map shows in maintenance.
One that has left told of its drain as it went. The abstention of an earlier process is ignored.

| option | outcome |
|---|---|
| Ignore the map only for a node that was seen to vote since | Not built. The stopping node forgets that at its own restart, so its second restart would park. |
| Ignore the map, and ask nobody | Not built. Nodes that stop at the same moment could miss each other, and none would park. |
| **Ask those whom the map names** | Chosen. By itself it left the rolling restart failing, which showed the second cause. |

**Tests.** `TestNodesThatDrainThemselvesInTurnBesideTwoDeadOnesVoteAfterTheirRestarts`, and the case "dead before the map shows the end of an update" of `TestANodeThatDrainsItselfBesideTwoFailedOnesVotesAfterARestart`.

**Cost.** A node that started after a drained neighbour had left takes that one for failed. If a second is away too, it pauses where it parked before, and a reboot then counts as unplanned.
The members that stop after it see its drain, and park. A stop takes up to 0.5 s more beside a frozen neighbour that is in maintenance.

## What remained

If two or three survivors were stopped together beside two failed nodes, they parked, and after a plain restart waited for one of the failed two.
To pause would only have moved the wait to those that lose their counters, and the two cases are the same until the nodes start again. [Sponsors](../sponsors.md) have since mended that.
