# Leads in the core

Model-run tests of 0.2.0 left these suspicions.

| lead | result |
|---|---|
| A disk can forget without a new epoch: an empty spare whose seat comes back, a new holder or a founder put back to before it joined, or a former holder that is declared lost. | True in the core, all four, and [mended](bugs/old-pages-gave-two-winners.md). Each has a story. |
| After a seat goes back and moves on twice, a whole disk says that it never joined. | True in the core, and mended with them: `a_whole_disk_is_waited_for_after_its_seat_has_moved_on_twice`. |
| `check --seal --each` never sweeps a half-done vote. | True, and [mended](bugs/ladder-lacked-pairs.md): `TestAHalfDoneVoteIsSweptThoughEachProposerHasItsOwnRetries`. |
| Two runs of a load under random faults stopped with two forgetful disks. | No bug was found: see below. |

## The stops with two forgetful disks

Those two runs left no states to look at. Four new runs on seven nodes did not stop. Three on five nodes, with three times as many emptied disks, stopped five times.
Each time two replicas were behind, and one or two of the other three had rebooted. That leaves three whole disks, and a disk in doubt needs four (`an_unknown_disk_needs_four`).
A vouch ended each stop, and no answer was wrong. With two lost disks of five and no other fault, 3,000 samples of `verdict check --progress --reticent` found no stall.

## A report of suspects after a vouch

[A first decision that survives only as a vote](bugs/withdrawn-decision-after-settle.md#what-no-protocol-can-mend) looks like a proposal that lost. The idea was to list such votes, but only for the seats that a vouch had done without.
We built that as a trial, beside a second probe, and ran `TestKnownIssueADecisionThatSurvivesOnlyAsAVoteIsNoConflict` twelve times.

| who compares a vote with the decision | runs in which it saw one |
|---|--:|
| the replica that was vouched for, in the pages of the seats that it had missed | 6 |
| the replica that returns, as a decision overwrites its vote | 12 |

The first loses a race: the returning replica often copies the second decision before anybody has copied its vote. An empty list would then mislead.
The second does not know of the vouch, so it would report every proposal that lost. It needs a note that is stored, passed to every seat before any decision, and cleared again. That was not built, and neither probe was kept.
Neither would change an answer.

## A notice that outlives its move

A model-run test suspected that rebooted replicas wait for ever for [a new holder that gave notice](bugs/emptied-former-holder-undid-a-move.md) and then lost its seat. They do not.
A grant is never called off, so the seat has a later holder, whose notice or claim replaces the old notice. And the skipped holder stays a member and keeps its replica, so its own pull or `node lost` ends the wait too.
`TestANoticeIsNotWaitedForOnceItsSeatHasMovedOn` plays these. The checker cannot judge it, since its model excuses a wait for any node that has given notice.

One case is left, which we found by reading and did not run. If two more new holders die in turn, each between its grant and its notice, the first can leave the map, and `node lost` then refuses its name. The wait ends when the last one starts, on any disk, or with a vouch.

## Passing over a dead new holder

A new holder that died after its claim counts as a lost disk, even once it runs again. We tried the small cure, in some 15 lines: if its page says that it never voted, the next holder
copies the holder that the map names before it, and counts as rebooted. `TestKnownIssueARebootNeedsAVouchAsASeatMovesOnFromADeadNewHolder` then showed no wait. But this story gave two winners in a group of three, with one disk put back:

1. The seat of c is granted to f, then g, then h. f votes. The claims of g and h reach b, and c hears of g's.
2. a and f decide x. Then a is put back, unnoticed.
3. h passes over g and copies c. So a, b and h count as three whole disks, and decide y.

Without the change they refuse. Nothing tells h that f came between, since `Succession.Former` has one term. [An earlier design](bugs/removed-newcomer-counted-as-dead.md) kept two, in every header and page.
Nodes of 0.2.0 do not keep the second, and we did not bring it back for a wait that a vouch ends. The trial was dropped.

## Copying a fifth whose disk hangs

The [sketch](bugs/waiting-after-reboots.md#why-no-protocol-can-do-better) was that such a node spoils its rollback counter, and then serves pages without flushing the claims. We tried it in the core, where a reboot stood for a restart with a spoilt counter.

| a voter serves pages past the flush gate | sampled at three replicas, with a lost disk |
|---|---|
| and nothing else changes | Breaks "what a quorum said outlives its disks", even with no restart. The page lacks an unflushed vote, which leaves under the old epoch once the flush ends. |
| and then sends nothing but pages; it may crash | Breaks "what was said is remembered or fenced". So the counter must be spoilt. |
| the same, but it only reboots | Nothing in 200,000 runs, nor in 89,741 at five replicas. |

The last two let only one seat do so, and only for disks that had joined. The last may be safe, but it was not kept. It silences the node until a restart, so a flush that was only slow would cost a vote and then put a third disk in doubt.
And its safety would rest on the store, outside the checker: the hung flush must never renew the counter when it ends. Nor does it help once that node has stopped.
