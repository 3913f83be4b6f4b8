# Suspicions about 0.2.0 and its fixes, and what became of each

Model-run tests left these from reading the code, without having shown them.

## Real, and fixed

| the suspicion | test |
|---|---|
| [A backup states too late a time after a suspension.](bugs/backup-time-after-a-suspension.md) | `TestTheStatedTimeIsTrueAfterASuspensionOrAStepOfTheClock` |
| `node apply` ignores a second YAML document. [The fix for access files](bugs/access-file-was-half-obeyed.md) covers it. | `apply.txtar` |
| [An emptied cursor file counts as none.](bugs/watch-output.md) | `TestWatchFromNowRefusesACursorFileThatHasLostItsCursor` |
| [An import replaces a lone surrogate.](bugs/import-replaced-half-a-character.md) | `TestHalfACharacterInUTF16IsNotReplaced` |
| [The judge stops at the first summary of joined records.](bugs/judges-passed-what-they-had-not-read.md) | `TestRecordsThatAreJoinedInOneFileAreNotJudgedByTheFirstAlone` |
| [The chart gives sidecars no revocations, and keeps keys at a renewal.](bugs/chart-gave-sidecars-no-revocations.md) Git now ignores `certs-new/` too. | `TestEveryPodWithACredentialKnowsTheRevocationsAndEachRenewalHasANewKey` |
| [`retention set` waits 30 s in a half-upgraded cluster.](bugs/retention-set-waited-for-an-upgrade.md) | `TestAStoredRuleWaitsForEveryMemberAndThenSparesAMonthAndAnID` |
| [`watch` replaces a cursor file that is a link.](bugs/watch-replaced-a-link.md) | `TestWatchSavesItsCursorWhereALinkLeads` |
| [A node's own drain stops a group that a restart would not.](bugs/self-drain-stopped-a-group.md) One case remains. | `TestANodeThatDrainsItselfBesideTwoFailedOnesVotesAfterARestart` |
| [Each order holds memory in every replica.](bugs/orders-held-memory-in-every-replica.md) | `TestAnOrderHoldsMemoryOnceInANode` |

## Not shown

| the suspicion | what was found | test |
|---|---|---|
| `Unblock` plans without full disks and the pace, so the map could change for ever. | It does plan so. In 1,500 random histories with full disks and a pace of one, every map came to rest. | `TestEveryPlanEndsAndEveryMapComesToRest` |
| One span that cannot be sealed holds up all rules. | Rules do share a step. But only a refused read leaves a slot unfinished, and neither a lone vote nor a conflict caused one, with a bare majority. | `TestNeitherALoneVoteNorAConflictUnderOneRuleHoldsUpAnother` |
| `node replace` fails over a home rule. | It refuses to leave the rule's zone without a node, and says what to do. Within the zone it ends. | `TestTheLastNodeOfAHomeZoneIsReplacedOnlyWithinThatZone` |
| A running replica takes no holders from a newer map. So two nodes that were put back could [form the old group](bugs/former-holders-form-the-old-group.md), if they heard of a lost holder before the map. | It takes none, and the race is not ruled out. On real processes `node lost` at those nodes was refused, and from a spare the map came first. | The refusal is in `TestOnlyNodesThatTheOtherMembersMissAreDeclaredLost`. |
| A late page makes a refill fetch a table twice. | Only one that reaches into the table's range can, and the table must then be refused. In 18 refills at 0.3 to 2 Mbit/s, some with pages 6 s late, at most 13% came twice. Three at 0.2 Mbit/s copied nothing in 200 s, as is known of such links. | `TestALatePageDoesNotCostARefillItsTable`, `TestOnlyARecordThatATableMayHoldTooIsInItsWay` |
| A reader of pages that restarts gets a stale first `complete`. | By the code it can, within 10 s, or a minute in the middle of a catch-up: no node can tell a restart from the next poll. The time is true, and that is all that the packages promise. The manual now says that only a stream's first one means caught up. | `TestAnotherNodeLearnsWhenAReaderOfPagesBeganToCatchUp` |
