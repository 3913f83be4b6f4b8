# Leads in the core

Model-run tests of 0.2.0 left these suspicions.

| lead | result |
|---|---|
| A disk can forget without a new epoch: an empty spare whose seat comes back, a new holder or a founder put back to before it joined, or a former holder that is declared lost. | True in the core, all four, and [mended](bug-old-pages-gave-two-winners.md). Each has a story. |
| After a seat goes back and moves on twice, a whole disk says that it never joined. | True in the core, and mended with them: `a_whole_disk_is_waited_for_after_its_seat_has_moved_on_twice`. |
| `check --seal --each` never sweeps a half-done vote. | True, and [mended](bug-ladder-lacked-pairs.md): `TestAHalfDoneVoteIsSweptThoughEachProposerHasItsOwnRetries`. |
| Two runs of a load under random faults stopped with two forgetful disks. | No bug was found: see below. |

## The stops with two forgetful disks

Those two runs left no states to look at. Four new runs on seven nodes did not stop. Three on five nodes, with three times as many emptied disks, stopped five times.
Each time two replicas were behind, and one or two of the other three had rebooted. That leaves three whole disks, and a disk in doubt needs four (`an_unknown_disk_needs_four`).
A vouch ended each stop, and no answer was wrong. With two lost disks of five and no other fault, 3,000 samples of `verdict check --progress --reticent` found no stall.

## A report of suspects after a vouch

[A first decision that survives only as a vote](bug-withdrawn-decision-after-settle.md#what-no-protocol-can-mend) looks like a proposal that lost. The idea was to list such votes, but only for the seats that a vouch had done without.
We built that as a trial, beside a second probe, and ran `TestKnownIssueADecisionThatSurvivesOnlyAsAVoteIsNoConflict` twelve times.

| who compares a vote with the decision | runs in which it saw one |
|---|--:|
| the replica that was vouched for, in the pages of the seats that it had missed | 6 |
| the replica that returns, as a decision overwrites its vote | 12 |

The first loses a race: the returning replica often copies the second decision before anybody has copied its vote. An empty list would then mislead.
The second does not know of the vouch, so it would report every proposal that lost. It needs a note that is stored, passed to every seat before any decision, and cleared again. That was not built, and neither probe was kept.
Neither would change an answer.

## A notice that outlives its move

A model-run test suspected that rebooted replicas wait for ever for [a new holder that gave notice](bug-emptied-former-holder-undid-a-move.md) and then lost its seat. They do not.
A grant is never called off, so the seat has a later holder, whose notice or claim replaces the old notice. And the skipped holder stays a member and keeps its replica, so its own pull or `node lost` ends the wait too.
`TestANoticeIsNotWaitedForOnceItsSeatHasMovedOn` plays these. The checker cannot judge it, since its model excuses a wait for any node that has given notice.

One case is left, which we found by reading and did not run. If two more new holders die in turn, each between its grant and its notice, the first can leave the map, and `node lost` then refuses its name. The wait ends when the last one starts, on any disk, or with a vouch.

## Not tried

A dead new holder still counts as a lost disk. The next holder would have to copy the one before it, and a catch-up would need evidence for two terms, where `Succession.Former` has one.
And rebooted replicas still wait for a fifth whose disk hangs, since a page counts only once its source has flushed the claims.
