# Tests that had been eased, and what became of each

A review of the history up to `21d62ee` found 22 places where a test, the judge or a job had been made easier. This is where each stands. The
judge's rule for rebooted nodes (3) is argued in [waiting after reboots](bugs/waiting-after-reboots.md).

## Undone

| | what had been eased | now |
|---|---|---|
| 1 | The surge in HTTP/1.1 was skipped unless it was named. | It runs in every CI, unchanged, as an expected failure. A wrong answer fails it. |
| 4 | The judge's bounds were narrower than the pages'. | [Mended](bugs/judge-excused-breaches.md). The simulator has the pages' bounds for flushes, but does not judge an impaired majority. |
| 5 | No deadline was judged across a stall, or in the reading back. | Both are. The first 5 s are granted by promise 4. `/readyz` is still judged only with a fault log, as in `audit/run`. |
| 6 | Both nodes of a moving seat counted as absent. | For `replace` they are one seat, on the line of an impaired majority. |
| 7 | In seeds with tiny limits, a slot that could not be read back was excused. | It is asked for again, and must be answered within the minute of a recovery. The run waits for that: at first it ended just before, and missed more than half of such slots when they were planted. |
| 8 | With any drawn constant, a simulated recovery had five minutes. | It has one, as on real nodes. |
| 14 | Four tests on real nodes gave way to the simulation. | Three are back as they were. The fourth, that slow disks draw no rival, failed by chance on a real clock; the simulator's `slow-all-disks` holds the same bound of ballots, for 10 slots and not 100. |
| 17 | A broken lemma counted as a catch of a planted bug. | Only a broken promise does. |
| 18 | A run of ten failed reads began at every tenth read. | It begins at every one. The records are still checked by their count and the scrub's digest, and not read one by one. |

## As strict as before

| | what changed | why it hides nothing |
|---|---|---|
| 6 | Faults on separate machines are widened by 0.1 s; waits count from a request's real start. | The first is the clocks' difference, and is not used on one machine. A recorder that starts late by 250 ms now makes its run inconclusive. |
| 19 | Replies are dropped only once the slot is decided. | A second reader checked that, and the story is about a decided slot. |
| 20 | The load generator has a ballast. | Its own pauses are no waits of the service, and the judge's recorder has none. |
| 21 | The recorder sends keep-alives after 4 s. | A caller cannot learn otherwise that a machine lost power. A frozen node answers them, and is still waited for. |
| 15 | A test of memory asks up to five times after a late `429`. | What it tests is the budget, which holds the same waits at each try, and so would refuse all five. A prompt `429` fails it at once. It runs alone since all nodes in the process watch one memory. |
| 22 | The five-minute test of idle connections and the benchmark of a flooding tenant are not in CI. | `TestAConnectionIsClosedAfterFiveIdleMinutes` runs the node's HTTP server on a fake clock. `TestAFloodInHTTP2IsReadNoFasterThanItsRateAllows` counts what a flood may begin, which a busy machine cannot spoil. |
| 7, 8 | The simulator judges no deadline behind tiny memtables, nor for a catch-up that tiny pages have made slow. | Promise 4 is about the shipped constants, and these seeds have others. They judge safety, and that the cluster becomes whole. |
| 16 | The checker's hostile tests stop the clock. | Their programs share memory, so it was they that raced. Each method that `Run` could start, and that can say "safe", is run on them by itself. |
| 17 | Three proofs in CI were given `--restarted --no-joins`. | The model had [always had those two restrictions](finding-deep-bugs.md#claims-that-said-less-than-they-seemed-to). The flags came when it lost them, so the bounds are the same. |

## Replaced since, and read by a second reader

A reader who wrote none of these compared each with the test that it replaced. Where the old one required what is now wrong, that alone may go.

| the old test, and the commit | what may go | result |
|---|---|---|
| The scene `blackout`, `e3e7367` | Four go on without the fifth, [which is unsafe](bugs/waiting-after-reboots.md). | As strict: a third loss of power, an emptied disk, and the same reading back. |
| `TestAllNodesRebootAndFourReturnUnaided`, `e3e7367` | The same. | **Weaker:** the three rebooted nodes were asked for a fresh slot, and no longer for a decided one. They are now asked for both. |
| `TestACallUnderWhichAReplicaFailsMayTakeLongerThanTheDeadline`, `fe8d71e` | Nothing. | Stricter: 1.85 s in place of 1.75, and without a failure too. |
| `TestACounterRestoredWithItsDataDecidesASlotTwice`, `17adaca` | A backup of files decides a slot twice. | Stricter: that backup must now change no answer. One that is put back block for block still shows that the story can fail. |
| `TestAFailureIsReplayedAndSoIsAResultThatIsTooLarge`, `16ef76f` | Too large a result is recorded as a failure. | **Weaker:** nothing required the error to say why, or a second call not to run the action. `TestAnActionThatWasCutShortOrWhoseResultIsTooLargeRecordsNothing` now requires both. |
| `TestNoMoreClientsAreAcceptedWhileACrowdWaitsForItsHandshakes`, `92997b4` | An idle node pauses for a crowd. | **Weaker:** the pause had lost its bound of 3 s. Two other tests have had it since, and its successor has it again. |
| `TestOnlyAHostThatHasShownACredentialCanMakeAStorm`, `58fafa6` | Hosts are remembered. | Stricter: the stranger now shares the caller's address. |
| `TestWithTheOldHolderDeadALossIsToBeAcceptedOnTheNewcomerFirst`, `7734528` | The advice gives an order, [which no longer matters](bugs/accepted-loss-depended-on-order.md). | **Weaker:** its case, a newcomer that has copied nothing, went with it. It is back in both orders, as `TestWithTheOldHolderDeadEveryNodeAdvisesALossAndEitherOrderKeepsAll`. |
| The load generator's queue and `GOGC`, `b9d0ea9` | Nothing. | As strict: waits and timeouts still count from the planned start, the limit in flight and the order are the same, and every queued request is judged. The nodes do not inherit that `GOGC`. |
| A deployed scene prints its verdict first, `5270e09` | Nothing. | As strict: the same three conditions, and the same rule for what is late. |
| `frozen-majority` as deployed in HTTP/1.1, `f19da71` | Answers are late after a freeze. | The flags, the twelve cores, the workload, its seed and its judge are the same, and a wrong answer still fails CI. Neither reads the slots back. **Weaker:** a refusal counts as late, so nodes that refused every proposal after the thaw would have passed. The test now fails if any proposal that begins with a settled majority gets no decision. For a while it took most of them, since on a very slow machine the known lateness alone could lose one. That has been undone. Its callers retry for 15 s, so that covers only the last 11 s of the scene: nodes that refused from the first thaw to the second freeze would still pass. The scene in HTTP/2 no longer has this one beside it, on other cores. |
| `TestALossDoesNotWaitForANodeThatSharesNoGroupAndIsDown`, `c66e9e4` | A loss on an unchecked map goes on without a member, [which was unsafe](bugs/accepted-loss-missed-a-later-holder.md). | As strict where it is safe to go on. **Weaker:** the node that is down is no longer an old holder with spare records. |
| The simulator's operator, `c66e9e4` | The same. | As strict for safety. **Weaker:** it believes the `503` that asks for the nodes that are away, and starts them all with their own disks. A needless wait would pass. |
| `TestALossTakesEffectAfterAMajorityWasReplacedAtItsOwnAddresses`, `78e3a8b` | One swap is enough, [which was unsafe](bugs/accepted-loss-waited-for-two-nodes-at-one-address.md). | Stricter for safety. **Weaker:** it allows a second swap. |
| `TestKnownIssueADeadNodeCannotBeRemovedDuringAnAddThatNeedsIt`, `647ef3f` | The removal is accepted. | As strict: it is now refused with a cure, which an ordinary test follows, and the add that waits is still a known issue. |
| `TestALeftOverNodeOfTheFirstReleaseDoesNotAnswerForSilentEndpoints`, `22647e8` | A ready node's map answers for silent endpoints, [which is unsafe](bugs/left-over-map-chose-the-cluster.md). | **Weaker:** it had lost its node of 0.1.0, and that the client is served later. `TestANodeDoesNotAnswerForSilentEndpoints` has both again. As before, that node is a relay which answers as 0.1.0 does. |
| `TestALossKeepsWhatARemovedNewcomerHasThatNeverClaimed`, `1b6b1bd` | A loss does without an heir that has never run, [which is unsafe](bugs/accepted-loss-left-a-seat-two-holders.md). | As strict: it fails if the removed node's records are not copied, or only their first page. |
| `TestAVoteFromBeforeAnEarlierLossDoesNotOutrankALaterWinner`, `1b6b1bd` | The same. | It still fails without generations. **Narrower:** the old votes lie on a member of five, and not on a removed newcomer of three. Neither form needs the clock that orders two losses, which has [a test of its own](bugs/two-losses-shared-a-generation.md). |
| The planted bug `loss-counts-an-earlier-copy`, `1e1163b` | Its one line is a bug by itself: a new generation makes the copy anew too. | **Weaker:** see below. |
| `TestANodeAnswersThePeersAndClientsOfEveryRelease`, `0af47e5` | A node that starts alone tells its decisions, [which was unsafe](bugs/stood-in-machine-gives-a-withdrawn-decision.md). | **Weaker:** it no longer showed that the node votes and has the decision from its recorded data alone. It does again. |
| The same commit's test of a machine that was stood in for | The withdrawn decision. | **Weaker:** it asked for 3 s in place of 10. That is undone. |
| The simulator's `empty-all`, `3274318` | Nothing. | **Weaker:** a new fault took its place in half of its seeds. That now follows it. |
| `TestKnownIssueALossOverlooksANodeThatHasLeftTheCluster` and the stories near it, `2239cba` | The loss, and ten seconds between two losses. | Stricter. |
| `TestAFrozenNodeIsHedgedInTimeWhateverCameBefore`, `2b7107f` | Nothing. | **Weaker:** [its fix was partly undone](bugs/hedge-came-too-late.md), and it was made to wait 5 s after the slow answer. Its old form is back, as an expected failure. |
| `TestKnownIssueALossDoesWithoutARemovedNodeThatRunsTheFirstRelease`, `ab21b56` | That a removed node of 0.1.0 never dials. It did in about half of the runs, and the loss then rightly waited. | That wait, at any member, now counts as a run in which the issue did not show. Any other outcome is judged as before. The test first lets the node fall quiet for 5 s, so that the issue shows more often. |

The new tests of `1b6b1bd`, `fa68a43`, `4c1acbd` and `9b275bc` fail when those fixes are undone, but for one. `TestAnOldHolderThatAcceptsALossRetiresIfItsHeirHasClaimed` is about
the earlier `1a9fcf9`, and fails without that. None of them showed that an old holder waits for its own heir that is down, and `TestALossAtAnOldHolderWaitsForItsHeirThatIsDown` now does.

## Since `d01b7dfa`: offline recovery, bootstrap, new formats and a faster CI

A model that wrote none of these changes compared the two gates job by job, and listed the tests from the diff. Of 1,285 tests, 144 names had gone,
most with `accept-loss`, the election of a cluster or mixed releases; those were judged by name and by their successors. The changed lines of 195 more were read.

| what was weaker | now |
|---|---|
| No job climbed the ladder on the real code. The old hunts had done so in passing, and the new ones stop in one rung. | The job `ladder`. |
| The ceilings of the deadline scenes summed four promises, so 40% allowed about twice that share of refusals. | Each promise has its own share. |
| The simulator recovered from empty or restored disks only, of which little is demanded. It had given the real ones back, and demanded every decision. | It does so in half of those runs. |
| Its read outage during a salvage had gone, with the planted bug `salvage-drops-errors`. | Both are back, in a survey and in `apply`. Seed 119 found the bug. |
| Three scenes of the audit probed 200 slots, and recorded no load. | They do both. The record runs through the refusal, and is held to an export of the recovered cluster. |
| The store's tests renamed the progress file themselves. | One lets the commit do it. A commit that passes a zero time fails it, and passed before. |
| No test had a decision in damaged files meet another. | `TestADecisionInDamagedFilesDoesNotMeetAnotherQuietly`. |
| No test had an old Go client call a new node. | "old callers" in `TestEveryReleaseIsUpgradedInPlace`. |
| Three open faults were told only in the manual or the journal: `once` after a gap, a bootstrap without its record, and a plan applied twice. | Each is a known issue with a test. |

A wrong guess: that a recorder could simply be ended on a cluster that refuses. Its probes and its reading back waited for over five minutes, hence `chaos --no-read-back`.

These hold as they are:

- **The rewritten stories.** Each of the 103 planted bugs that both commits have was run against both sets of stories, and each set catches 54. `founded-by-majority` and
  `vote-dated-by-promise` were caught only by stories of `accept-loss`, and are now left to the checker. The two stories of the fence still catch `fenced-reply-kept`.
- **The lemma that a majority knows each voter's incarnation** exempts only the first count of a recovery's term, which the plan writes to every disk, and a spare's claim from before the search.
- **The tests behind `heavy`** all run in CI, under the race detector too. No input was found that a reused proof's hash lacks.

## Learners, marks and batches

A model that wrote none of these changes read the changed tests, stories and planted bugs. Those for marks and batches are as strict as before, but for the limit in the last row.
Several tests of moves had kept their words and lost their case: a node that never starts is now only a learner, where it had been given seats.

| what was weaker | now |
|---|---|
| A removal that could never end had to be refused with a cure. Its successor showed only the case that now ends, and [the other waited in silence](moving-a-seat.md#wrong-guesses). | `TestARemovalThatCannotEndNamesItsCureAndAReplacementEnds`. The removal is accepted, and no longer refused. |
| `TestOldHoldersThatAreTheOnlyMajorityAnswer` had one old holder, and not a majority. | It has a majority again. |
| Three tests of a recovery in the middle of a move had only a learner. So had the test of a new holder whose disk hangs. | The seats are granted again. |
| `TestNoVoterGivesUpItsSeatForNodesThatHaveJustFrozen` only drops a learner, so no voter is at risk. | Left. `TestAnOldHolderDoesNotStartAfreshWhileItsGroupNeedsItsVote` has the grant, but its nodes stop and do not freeze. |
| Ten tests were about a removal's wait for members that lag. | Gone with that wait. Only the new holder must have every decision. |
| With every machine up, the checker demands no end of a move once the seat has moved on, unless a majority votes. The simulator counts a skipped holder as a lost disk. | Left. Both excuse a holder that never claimed, and the checker also one that has voted. That is more than the design's cost, a holder that dies between its claim and its vote. |
| The checker takes steps in one seat, so it never grants one out of turn, and no planted bug is in that rule. | Left to the simulator and ordinary tests. The checker has claims that cross. |
| `TestTheReplicaHasFewStates` allows 1,100 states in place of 1,000. | Left. Two new kinds of message took the count from 719 to 1,020. |

## With our own HTTP/2, the new store and shipped tables

A model that wrote none of these compared the changed tests of the server, the balancers, the store and copying with the old ones.

| what was weaker | now |
|---|---|
| No test needed nginx's `max_fails=0`, since that story had moved to HAProxy. | `TestAConnectionThatEveryNodeRefusesDoesNotShutOthersOutOfNginx` fails without it. |
| Behind HAProxy that story's request failed at one node, and not at every node. | It is sent once for each. HAProxy's checks are off in that test. |
| The test of a table's pauses went with Pebble, though a checkpoint pauses too. | `TestACheckpointPausesOnlyWhileNothingWaitsForIt`. |
| A manifest was cut at every 13th byte only near its start. | With the tag `heavy`, and so in CI, it is cut so throughout. |
| The simulator looked for places that admission had lost, but not for lost weight, which now decides. | It looks for both. |

These stay weaker, because the product promises less or has other rules:

- **A stock client behind nginx is no longer answered within 2 s when two nodes are frozen.** The test now uses Verdict's clients, and gives their first proposal its whole timeout.
  A package took 11 s, and the old file 1.4 s. That is a known issue, and [the price of passing TLS through](balancers.md#what-remains).
- **Behind nginx, a proposal without a key whose reply is lost gets a broken connection.** The old file added a key and got it `201`. No test is left for a balancer that speaks HTTP/1.1 under load.
- **The 450 waits behind a balancer come from Node, and not from Java.** Java's case is still an expected failure, now with no balancer.
- **A connection without a credential may begin 2,048 requests, where it was 16.** All strangers together may reserve 64 MiB, where it was 16 and an uncounted MiB for each connection.
- **After a crash, 3% of new slots may need the disk.** The old test asked for one slot, after each of 40 crashes.
- **The simulator no longer follows `restore-files` with a block image, unless the node has started in between.** It gives a copy of the files instead. With its counters restored and no reboot, an
  image that is as new as they are [cannot be detected](../docs/promises.md#cannot-be-detected), so seed 6637 demanded what is not promised. The judge is unchanged. The rule is a little wider than
  its reason: it also leaves out an image that is older than the restored counters, and one that follows a reboot. Other steps draw both, with counters that were not restored just before.

## Known issues that became ordinary tests

A model that wrote none of these compared each with the test that it replaced. Those of stray tables, counters out of sight and hellos from one IPv6 network have the same steps and limits.
The test of markers in a recovery now demands the seals, and its old case is that of `--seal-later`.

| what differs | result |
|---|---|
| `TestAnAddEndsBesideABareMajority` allows the add 60 s. The known issue's test called it broken after 14 s. | It was weaker. It now runs on a simulated clock, with the limit of 14 s, and takes 7 s. |
| `TestWaitsDoNotTakeEveryStreamThatABalancerAllows` gives Java 64 streams and 10 s. | As strict for Python, the old test's only client: 8 streams and 2 s. Java is not shown to meet those. |
| `TestAnOverloadOfLargeValuesDoesNotFeedItself` keeps the limit of 1 s, but has a simulated clock and no HTTP. | **Narrower.** The old scene on real processes is still played, as the single calls of the known issue about batches. So its lateness fails nothing below that test's ceiling. |

## With the fixes for 0.3.0

| what was weaker | now |
|---|---|
| The simulator's reader of pages ended on a stream. | It uses pages to its end, since [those say `complete`](bugs/pages-were-never-complete.md). |
| `apply.txtar` had required a repeat to leave the map's version alone, and then only that it takes one. | It must take one, to end lone votes. All else in the map must stay the same. |
| The planted bug `probe-trusts-cache` also took out the wait for a bad sector. | It is one fault again. Seeds draw that wait as a constant. |
| `TestALearnerIsDroppedForADeadNodesSeatOnlyIfItGetsThatSeat` asked only the planner. | It judges what a steward proposes, also beside a full disk. |

## Left

| | what is still eased | |
|---|---|---|
| 2 | The scenes at the peak that gate CI run without TLS. | Three with TLS now run as expected failures, whose safety checks gate. `audit/run` plays the rest. None gates on time. |
| | `frozen-majority` as deployed in HTTP/1.1 gated CI on time, and now gates only on safety. | [Two attempts](bugs/backlog-has-little-margin.md) left it late on a slow machine. It is an expected failure, with the same workload, seed and judge. |
| | In seeds with a change of members, or with more nodes than a group has seats, the simulator's Go client chooses its cluster before the first fault, where it could do so during one. | With such a list a new client may now [have to wait](bugs/left-over-map-chose-the-cluster.md), which is a known issue with its own test. In the other seeds it chooses under the faults again, but lists no spare machines. It is never pinned. |
| 11, 12 | The tolerances of the handshake test and of the retry tests rose with their rules. | They can fall only with the rules, which are among the README's known issues. The retry tests now allow no more than their rules take: a read takes an abandoned vote up within 1.5 round trips, and a silent rival's slot after 1 s. [A shorter wait](bugs/failing-links-on-slow-disks.md) caused duels. |
| 13 | Tests of outcomes under overload went with their rules. | Those about twice the capacity are back, for full links. Their limits on waiting are missed, and are known issues. That of groups without a majority beside others is back, and [found a bug](bugs/hung-groups-took-every-place.md). An empty line between requests is still refused, as [the pages say](../docs/clients.md#http), and `TestAnEmptyLineBetweenRequestsIsRefusedAndDecidesNothing` holds it to that. To skip it would take a second parser beneath `net/http`, whose mistakes would cut bytes from values. |
| 9, 10 | The simulator draws no double rollback while a node may exit, and CI runs seeds 1 to 3,000. | The checker covers the first. [More seeds](../docs/checker.md#simulation) are run by hand. |
| 21 | One schedule for six machines was split. | It needs separate machines. |
| 22 | Jobs skip on small machines. | CI's summary names each job that it skipped. |
| | Only `.ci/run all` hunts each planted bug from the foot of the ladder. | Every run hunts it in its rung, with shrinking and replay. |
| | The ceilings of known races are loose: half of the deadlines after a freeze, and for a proxy only that it recovers within two minutes. | They catch a collapse, and no smaller regression. |
| | The simulator loses a majority only as a run's last step, and `old-disks-return` again takes the place of `empty-all` in some seeds. No fault follows a recovery, and no slot is decided twice there. | The checker has faults after a recovery, and `internal/node` has the slot. |
| | Nine new settings of the checker, such as `spares` and `recovery`, do not meet every other on the ladder. | Each has rungs of its own. |
| | The chart has no `preStop` hook, so `kubectl delete pod` does not wait for a majority. | That an update waits is shown only against a mock of the disruption budget. |
| | Commands that only look, such as `status`, take the first cluster that answers if they are given no id. | Endpoints that disagreed had been an error. |

## A weak fence that ties had mended

`TestTheProofOfALostDiskFailsOnAWeakFence` wanted the proof for five replicas to fail on `restart-outranks-fence`. At `d01b7dfa` it did, in 93 s, by a run in which an emptied disk
claims count 1 a second time. That claim now ties with the first, so the run is gone, and the search went on for 23 minutes of processor until it was stopped. The bug still shows with other boot ids, in its own rung.
The test now plants it together with `equal-claims-do-not-tie`. Its flags, and its demand for two winners, are unchanged.

## Two tests that failed by chance

- `TestANewProcessGetsTheLinkOfOneThatWentSilent` stalled one connection of the first process, which could answer on another and rightly keep its link. It failed one run in ten on busy cores.
  A muted cable now silences that process, and the test passed 320 times of 320. Its assertion and its limit are the same.
- `TestNoSizeOfAGRPCMessageLooksLikeOverload` got a `503` under the race detector, beside many other tests. Its batch takes 0.6 s there on idle cores, and over 3 s on a quarter of a core.
  It and its neighbour no longer run in parallel, and the job `race` runs half as many packages at once. The calls and the assertions are the same, but they have more of the processor.

## The audit's scene of the control group

Its first version had not stopped that group, and [was corrected](audit-of-the-new-store-and-moves.md) before it was committed. A second reader found the present one sound, with one gap:
it does not assert that a move is still pending when the group stops.

## The notice before a claim

A second reader judged three changes that came with [the notice](bugs/emptied-former-holder-undid-a-move.md). Each asks less than before.

- **`TestANewHolderThatCannotReachTheOldHolderDoesNotCountAHungDiskTowardsItsClaim` was eased.** Its disk had hung before the move began. It was made to hang only after the test itself had delivered the notice.
  On the new core the old scene passes with three nodes, and is back for those. With five, its move did not end in a minute. That case stays eased, and its old scene is now `TestKnownIssueNoSeatMovesBesideAHungDiskAndADeadNode`.
- **`missesNewHolder`, in `internal/model/owed.go`, is an easing.** With every seat up after reboots, the model had demanded progress. It no longer does while a node that has given notice is away.
  That wait is new, and is the price of the fix. The known issues have it.
- **`outdates`, in the same file, drops a demand that seems to have been wrong.** The old holder may have voted under a later claim, so [its heir must wait](bugs/emptied-old-holder-spoiled-an-inheritance.md).
  It excuses the wait whether or not such a vote was cast. It was judged by reading alone.

Neither change to the model touches a check of safety.

## Two tests that a fix contradicted

- **The audit's `interrupted-changes`** wanted a repeated `node replace` to leave the map's text as it was. A repeat now [takes a version](bugs/late-orders-undid-later-ones.md), so the scene leaves the version and the checksum out.
  That asks less, but still compares every member and seat, with the version in which each was chosen. A second reader agreed.
- **`TestAStoreDoesNotMakeItsDeletedDirectoryAgain`** forbade what [the save of a deleted directory](bugs/a-deleted-directory-was-not-saved.md) does. Its concern, to write nothing beneath an empty mount point or over
  another store, is now that of `TestADeletedStoreIsNotSavedBeneathTheMountPointOfItsVolume` and `TestADeletedStoreIsSavedBesideAnotherThatHasItsPlace`. A second reader found those as strict.

## Wide seals over half-retired names

`8d333f5c` took cases out of two tests, and renamed both. A second reader, a model that had not written the change, judged it.

| the test is now | it no longer has |
|---|---|
| `TestALaterLooseSealDoesNotHideHalfRetiredNames` | the seals of `r/` and `r`, each with a read, a listing and two exports |
| `TestOnlyALooseMarkerMakesANameHalfRetiredAndNoLaterStepHidesIt` | four spans that cover the loose step: those two prefixes, and two ranges of names |

**Both were eased.** The cases were right: a name that may have been deleted must not read as never decided. They went because the rule that passed them was undone, and that was the right choice.
The rule [lost decisions](bugs/a-seal-passed-for-a-loose-step.md) in clusters that had never run 0.2.0. What is back needs a half-done step of that release, loses no decision, and lets nobody win.
After a wide seal the two kinds of cluster have the same markers, so no rule that reads only those can pass both the old cases and the new ones. One that kept the loose marker could, and was not built.
The cases that stay are as strict as before, and the new ones hold the opposite error off.

`TestKnownIssueASealOfTheWholePrefixHidesHalfRetiredNames` keeps only a part of what was dropped: a read after the seal of `r/`. The reader tried more on three real nodes, once each:

| after `verdict seal` of | a deleted name reads as | a listing says that names are retired | an export of `r/` has the loose seal |
|---|---|---|---|
| `r/2024/`, as a control | retired | yes | yes |
| `r/`, or `r` | **sealed** | **no** | **no** |
| `--all` | **sealed** | **no** | yes |

The decision that the step had kept was in every export. Whoever mends this should bring all the old cases back, since the known issue's test alone would pass a partial fix.

## Scenes of the audit whose faults no longer took effect

- **`twins`** demands that the second machine wins something. It won nothing, since nodes now keep their link to a process that answers. In two turns of three, the first machine is now frozen while the second starts.
- **`conflict` and `parked-snapshots`** imitate a snapshot, and truncated the logs to do so. That now shows as a restore, so the first could not be set up, and the second passed for the wrong reason. They now write zeros.

Their assertions are the same. A second reader found them as strict, and asked for the one turn without a freeze.

## An import that now refuses

`TestAHalfDoneStepShowsUnderALongerPrefix` gives `--wider-retirements=close` in place of `apply`, which now refuses one part of a half-done step. A second reader found its assertions the same.

## The benchmark's caller beside a dead node

With `--callers persistent` or `patient`, and so with `--deployed`, a caller slept 20 ms after every failed attempt. With one node of five dead, a fifth of all requests met a refused connection first. So the p99 of
`peak-kill` was that sleep, 23 to 26 ms, where it is about 8 without. The caller now asks the next node at once after a failed or silent connection. It still pauses after a refusal, and after as many failures as there are nodes.

**This makes figures look better, and is no gain of the service.** Compare builds only under the same caller, by `--binary`. The load on the nodes is no lighter, since retries come sooner. No limit was changed.
A second reader found that waits still count from the planned start, that the other policies are unchanged, and that the pauses which remain are tested.

## Tests of `once` that expected what is now mended or refused

- `TestOnceRecordsAFailureOnlyIfTheActionDeclaresOne` and its twin in the Go client expected no record after a result that cannot be recorded. Those cases have moved to
  `TestAnActionWhoseEndCannotBeRecordedAsItIsNeverRunsAgain` and `TestAResultThatIsTooLargeEndsItsRun`, which still demand that it is no failure.
- `TestTakeoversUnderFaultsKeepThePromisesOfOnce` looked for run N's claim in slot N-1. A released claim takes two slots, so it now demands that run N's first record is a claim.
- The Python case "it can start no child" expected a run, and now expects a refusal that claims nothing.
- `TestALogWhoseLastSlotIsRetiredBeforeTheOpeningIsBridgedWithoutItsValue` retired part of a log. It is now `TestALogIsRetiredOnlyAsAWholeBeforeTheOpeningAndThenNotBridged`, and expects a refusal.

A second reader found each of these as strict as before. The test of takeovers is stricter, since it now checks the claim's fencing number too. The last one fails without the refusal.

Later only long logs were refused. So `once.txtar` retires a slot of a short log, and expects its refusal for slot 40, with exit 1 since the cluster is asked. The test of spans gives each name a long log, and demands what it did.
A second reader found the test of spans as strict. The script no longer showed that the refusal comes before the question, which exit 2 had done, and no test tried the bound of 16 slots. It now demands both.

## An import that checks first

`import_resumed.txtar` and three tests in `admin/notes_test.go` demanded that a refused input has its earlier lines decided. They now demand that nothing changes.
So does the audit's probe of two lines for one slot, which demanded that the first wins.
The old node of `TestNothingIsLoadedIntoNodesThatAreTooOldForAWatermark` now answers an empty batch, and still fails the test for any other request.
A second reader found them as strict, but for one case that was lost: that skipped lines still retire first. `TestSkippedLinesStillRetireAndSeal` has it again.

The guesses at changed text were later narrowed, since they refused honest input. So `TestTextThatADatabaseMayHaveChangedNeedsAFlag` now demands that `C:\\temp` passes, and refuses `void\\n` in its place.
One line in hex after a thousand others is no longer refused, and its case has become one of a whole column.
A second reader found the case of hex as strict, since a column's type shows in every row. The other was weaker: `bytea` through `COPY`, and a doubled `one\ntwo`, were no longer refused, and were decided with wrong values.
Both are refused again, and the test has their cases. It still demands that `C:\\temp` passes, so a doubled `OK\nthen` passes too, where the first test would have refused it.
The same reader read the fix of a restore's second run, and found that it eased no test.

The two known issues of seals that hid half-retired names became `TestNoNameThatAStepMayHaveDeletedReadsAsSealed`, which demands *retired* at every node.

## Half-done steps that are now refused

- `TestAGroupIsSparedALooseStepOnlyIfItsDisksCanTell` and `TestAStepThatTheLastReleaseRecordedIsInDoubtUntilItsGroupIsHeard` demand a refusal where they demanded a guess. The first also tries both choices, and its case "no disk" now has a majority of the other group.
- Two tests of `--wider-retirements=apply` in `admin/notes_test.go` use a strict watermark, since a loose one is refused. `TestOnePartOfAHalfDoneStepDoesNotShutOutTheOthers` shows that refusal.
- Four known issues became the tests that [the entry](half-done-steps-are-refused.md) names.

A second reader found them as strict. Two cases of the first test also have the disk `--k` in place of `-kk`, so that only the last group is in doubt.

## Tests whose damage is now mended, or whose restore is now seen

- Four tests need a vote that cannot be read, and one spoilt byte no longer makes one. `TestASalvageWarnsOfADecisionWhoseVoteIsDamaged` and `TestASalvageDoesNotTakeAnEarlierVoteForTheOneThatWasDecided` now spoil the parity too.
  `TestAPlanReportsADecisionWhoseVoteIsDamaged` and `TestALargeDecisionRestsOnItsVoteForOnlyTwoSeconds` zero all of the value. Each demands what it did.
- `local.PutImageBack` and the chart's tests imitate a restore block for block. They now write only the blocks that differ, or the store would see its holes filled and the tests would prove less.
- `TestASalvageFindsADecisionWhoseVoteIsDamaged` spoils the parity too, so that it still needs the whole decision. The known issue of restored logs now skips the hole, and that of a salvage spoils the parity.

A second reader found each as strict. The restores leave the same bytes as before.
`TestANewDiskFormatIsRefusedAndThenRolledOutOnEmptyDisks` expects a message that lists one more format.

## Tests of rollbacks that nobody notices

With [stamps](stamps.md), a peer may disprove a snapshot that these tests need to stay unnoticed, depending on how long they take. Their nodes now exchange no stamps, and their assertions are the same:
the tests of conflicts in `internal/node`, those that use `claimInSecret`, both `TestTwoRolledBackMachines...`, and the two of snapshots of drained nodes.

Half of the simulator's seeds have no stamps either, and only those draw two rollbacks beside a copied disk: with stamps that is three disks behind, and the group rightly refuses.
With stamps, a machine that went back unnoticed may later start as behind, which used to count as a sound disk condemned. Six new settings of the model are exempt from meeting every other on the ladder.

A second reader found the tests without stamps as strict as before: they run what 0.3.0 ran, and stamps could only hide the guards that they test. The same holds for the seeds without stamps. Three things were weaker than they had to be:

- `TestADiskThatForgotDoesNotVoteUntilItHasCaughtUp` needs no such setting, and is as it was again.
- The simulator excused a machine that had gone back for the rest of the run. The excuse now ends when the cluster is whole again, if the store has just been found behind.
- `introductions` makes a replica wait, so its exemption hid a stall beside a machine that was declared lost. That pair has a rung now. Samples of progress with parking, spares, vouches, forming and moves found nothing more, and are not on the ladder.

`take_image` of the audit now writes only the blocks that differ, like `local.PutImageBack`. A second reader found that it leaves the same bytes as before.

## The packages' tests of `once`, without renewals

A live owner no longer writes records, so tests in `sdk/conformance` that waited for its Nth renewal now wait until the nodes have a beat for its run, at least as long after.

| test | what changed, and why |
|---|---|
| `TestALiveOwnerKeepsItsClaim...`, `TestAnOwnerKeepsItsClaimAndRecords...`, `TestAnOwnerWithoutAFreeDescriptor...`, `TestNoCallOfJavasNeedsTheCommonPool`, and the three tables of `python_busy_linux_test.go` | They wait for a beat. The first checks that nothing was written, in place of a renewal's layout. |
| `TestRenewalsEndWithTheirRun`, now `TestARunLeavesTheHeartbeatWhenItEnds` | The same, and another run keeps the heartbeat going. The case of a renewal that wins unheard is gone with the renewals. |
| `TestACallerThatLeavesDuringItsClaimReleasesIt` | For a while it expected *unavailable* in place of *outcome unknown*. That is undone. |
| `TestAReleaseStopsALateClaimAndSparesAnothersRun` | The late claim is a request, not a record. A rival's run replaces the twin, since two calls no longer send the same claim. |
| `TestSmallResultsReplaceTheirRenewalsAndOutlastARateLimit`, now `TestResultsOutlastARateLimit` | It demands beats during the 13 s of refusals, where it bounded the renewals. |
| `TestAResultThatIsMuchLargerThanARenewalWaitsItsTurn`, now `TestAResultWaitsItsTurn` | The window counts bytes, so its 32 results have 3,584 bytes in place of 500. The last is now tiny, and must wait too. **Up to 256 small results may be in flight, where a client began with 32.** |
| `TestLargeResultsShareNoConnection...`, now `TestResultsAndBeatsShareNoConnectionWithOtherCalls` | Beats have the connections that claims and renewals had. A claim is now an ordinary call, which the heartbeat covers from before it is sent. Small results share the connections of large ones, behind at most 128 KiB. |
| `TestAPythonDeputyConnectsBeforehandAndRenewsWithoutARead` | Only its first half remains, since a child makes no call but a beat. The table has the case of a claim whose answer is taken late. |
| Python: "the lock is held as it claims and as it records" | The child no longer records the result. It keeps the claim for longer than an end's timeout, and then the parent must record it. |
| Python: "it is slow to pass its child's renewals" | Removed: there are none to pass. |
| Python: "their sockets are full for a while" | It takes 40 runs to fill them, since results no longer go to the children. |
| `TestABurstOfLargeResultsIsRecordedAndKeepsItsClaimsMeanwhile` | Go now has the 150 results of the other clients, where it had 750 to get the same wait of 24 s. **That is a loss:** it spread its results over five nodes, and now keeps to one, with one node's rate. With 750 the test failed, since they were not all recorded in its 60 s. |
| `TestADistantClientOpensAsManyBatchesAsItNeeds` | It tells requests apart by their URL too, since a begin has no body. |

A second reader found that *unavailable* broke a promise of 0.3.0, that nothing was sent. The clients are mended, and both tests expect *outcome unknown* again.
Two tests that repeat a brief call until it is answered now also repeat it after *outcome unknown*, since a call's first request is a begin, where it was a read. They require the same answer in the end.
The waits for a beat are as long as those for renewals were. Go's burst stays at 150, and stays a loss: [there was no cheap way](once-in-the-server.md#a-second-reading) to spread its results.

## A replica that has only closed a span

`TestOnlyAReplicaThatHasTheSealCallsAnUndatedNameSealed` now expects a refusal from a replica that has only closed the span. Its case of a plain *sealed* has moved to
`TestAReplicaThatMissedARetirementCallsNoUndatedNameSealed`. A second reader found that the new test covers it.

## A planted bug of chains with two symptoms

`TestTheSearchFindsEachPlantedBug` demanded that "a gap is taken for the end" shows as a misnumbered entry. That bug also makes a read stop short, and in two runs of five the search met that first, with one worker too.
For this bug the test then took any promise that the model finds broken. A second reader found that weaker than it had to be: eight searches gave only those two symptoms, seven of them the read. The test now takes only those.

## The simulated overload's model

Between the run that showed the collapse and the runs that pass, the model changed in three ways. A goroutine that has computed for 10 ms now queues for the core, where a checkpoint had held it for over a second.
A socket says how long ago its data came. And the capacity is measured with 100 callers in place of 200. The first makes nodes less likely to stall, so we ran the old nodes again with all three: **they fail 16 seeds of 16.**
No limit, price or share was changed. `Occupy`, which tests use to fill a node, now also takes the places that are kept for small windows.

A second reader ran the old nodes with the new model, and they failed 16 seeds of 16. The new nodes pass those seeds with 200 callers too, so they do not need that change. `Occupy` still leaves a node without a place.
But the model's links are all alike and short, so it missed [a window that one bad link shrank](an-overload-ends-with-its-cause.md#what-failed-and-wrong-guesses).

## A tripwire that comes back

`TestAnEarlierTripwireThatComesBackNeitherMakesNorHidesACopy` failed in 2 runs of 30. It plays a replay of the journal with `fallocate`, which probably can leave a log's two times a tick apart, as a restore does.
The test now follows that with `touch`, which makes them equal, and passed 100 runs. What it expects is unchanged.

## Tests of the client's own state machine for `once`

The nodes now run it, so tests that played it on slots in memory have no subject.

| removed | what stands for it |
|---|---|
| `client/once_lease_test.go`: the longer of two times, claims without a time, seals | `internal/server/once_test.go`, on real nodes. It bounds a takeover's time from below only, since its clock is real. |
| the same file: a live owner, a panic, an owner that is fenced | `client/heartbeat_test.go` and `TestASupersededOwnerGetsItsSuccessorsResult`. No renewal can win unanswered any more. |
| `client/once_ends_test.go`, its known issue, and two tests of urgent lanes | `TestABurstOfResultsOnASlowLinkIsRecordedAndCostsNoClaim`, and the bursts in `sdk/conformance` |
| three tests of how renewals and results share a rate | `TestBeatsWaitForNoOtherCallAndTakeNoneOfTheRate` |

The tests of a flood, of the proxy's budget and of a killed owner now send the new requests in place of the records. That of a caller's deadline has a dialer that refuses, in place of simulated streams.
The walk of all routes in HTTP/2 gives a begin a token, since it makes each request twice, and the second would otherwise meet the first's claim.

A second reader found two things untested, and restored them. The walk of all routes with three kinds of rights had skipped those of `once` and of heartbeats.
And nothing showed that Go's ends take turns, or outlast a rate limit but not for ever: `client/once_outage_test.go` now does. A takeover that comes somewhat late still fails no test.

## A stream that rests

`TestAQuietStreamHasNoGoroutinesAndAnswersCallsOfEverySize` demanded that a stream has no goroutine just after a thousand calls in a row. Such a stream now keeps one until it has a call
after its rate has fallen, so that [a loop's tick](quiet-connections.md) cannot slow it. The test therefore sends a ping every 200 ms while it waits, which is weaker. It also demands now that a new stream rests before its first call.

A second reader found it weaker only in that way: a stream that falls silent after a burst keeps its goroutine until its next call or its idle timeout. The test still fails if the count of
wakes never falls, if the writer never ends, or if a stream rests with records unread.

## A neighbour that answered only once

In `TestACrowdAtANodeWithoutAMajorityIsServedByANeighbourThatHasOne`, a pretended neighbour answered only the calls that it had been sent when the crowd had begun. Since [windows](an-overload-ends-with-its-cause.md), a node
without a majority passes on eight at first. So the test passed only if a try found the window that the last had widened, and under the race detector none did for a minute. The neighbour now answers calls as they come.
The crowd, the one unanswered call and all the limits are the same.
A second reader found that it still fails if a node passes on too little. But it passed with `isDoomed` switched off, as did its earlier form. It now also demands that a neighbour which refuses gets at most half of the crowd, and fails without that rule.

The simulated node of the Go client's tests now says in its reply to a ping that it is behind, as a real one does, and no longer holds a ping as if it were a call for a stopped group. No limit was changed. A second reader found that both follow the real node, whose reply to a ping asks no group.

## The simulator's slow nodes, and a late disproof

In a third of the seeds nodes step aside in turn. That now stops while a round is mended, as every other fault does, and no limit has changed. It was done after seed 1243 failed, and a second reader found it fair, **but no cure**.
In that seed a page sifts two records, a link carries one small frame in each round trip, and the change log lasts 2 s. The log showed a learner fetching five empty pages a second, so its scan probably outlasts the log and begins again. No turn set it back.
Of five variants of the seed, three failed as it was, one with the change, and none without the forced turns and slow nodes. Forced turns still go on during the mending, and their pulls use the same links. So such a seed may fail again.

**That change has been undone:** slow nodes go on during the mending again, and seeds 1 to 4,000 pass. No cause was cured, so that may be chance. The explanation above is in doubt, since each page of a scan renews its place in the log.

In seed 1266 a machine that had been put back caught up without the one peer that remembered a later stamp, and the cluster counted as whole. That peer's link came up 14 ms before the next round, which put back two more machines.
Three disks were then behind, and the group rightly refused. The simulator now waits 3 s for such a disproof, and then for the nodes to be ready. **Narrower:** beside such a machine no round begins sooner. Nothing is judged more leniently. This change has had no second reader.

## A refill that changes its source

`TestARefillEndsAtAnotherSourceIfItsOwnStops` required more records copied than there are, as its proof that a second source took over. That source now [compares ranges](comparing-ranges.md), and sends none twice.
The test instead requires that a source was stopped, and that another then sent over 200 KB. Its other checks are unchanged.

## Four tests whose set-up was wrong

- The scene `books` called `once` at nodes of 0.2.0 and 0.3.0 through today's Go client, which needs today's nodes. It now proposes the two records that those releases' clients wrote. The recorded clusters still have the real ones.
- Three tests of streams took a node's notice that it has stepped aside for a reply. They now pass over notices.
- `TestAWipedNodeWithItsFirstClusterFileFindsItsPresentSeats` took the map at the end of a removal for the last one, and once met a later one. It now waits until no seat moves, and demands that map.
- `checkOutAfresh` rewrote the cluster file in place while nodes started, and one found it empty. It now renames a new file over it.

The changes to the simulator's mending (seed 1266) and to `TestARefillEndsAtAnotherSourceIfItsOwnStops` have had a second reader. The first only delays the next round, and the second still demands that two sources took part.

## A new holder whose spare has voted

`TestANewHolderLearnsThatItsSpareHasVoted` stopped both other nodes and then waited for an inheritance, which needs the old holder to have met one of them: in 2 runs of 71 it had not.
One of them now runs during that wait, cut off from the new holder so that this cannot vote, and every check is unchanged.

## Absent seats

While [that design](absent-seats.md) stood, the simulator's judge excused a node that lacked witnesses, and the model demanded less progress. Both went with it, as did its own tests.

## The audit's snapshots

Since `888a6930` a snapshot in `audit/scenes.py` puts back the same bytes, but fills no hole in a log. The store had begun to notice a filled hole, so the scenes that need an unnoticed rollback were refused at once.
The change leaves a node fewer traces, and so is no easier. It has had a second reader.

## Three tests of the packages that a starved machine failed

`TestNginxIsNotBehindAfterAnOutage`, `TestHAProxyIsNotBehindAfterARestart` and `TestAClientEarnsItsRetriesBackThoughABalancerGivesMostCallsToRefusingNodes` failed 5 times in 36 at idle priority on a full machine.
Where the first two failed, the test's own loop had sent only a fifth to two fifths of its calls. With cores of their own, the last slow call ended 0.7 to 2.2 s after the cure, and the last retry that was held back was refused within 1.5 s. Both are owed only after 5 s.
They now count time on a clock that stands still while the test is kept from the processor. The third also begins each call only once the last has arrived, since a driver that has stood still sends a burst.
No limit has changed, but **a late answer on a starved machine no longer counts.** They then passed 36 times of 36 under a like load.

A second reader has accepted this. The danger was that a storm of handshakes, which the first two look for, would itself stop the clock. But at ordinary priority the clock kept 98.8% of 3 s
on a core that it shared with 16 busy loops, and 99.7% with 4 or none. So the limits are about 1% longer at most, unless the test is starved outright. The three were not run again with their old faults put back.

## A leader's lease

`leader.txtar` has a command that must note SIGTERM before it is killed, a tenth of the lease later. That lease is now 8 s in place of 3, so the shell has 800 ms in place of 300.
A second reader found it as strict: the script sets no limit on any time there, and still demands the signal, the end of the children and exit code 4.

## Links that stall, and repeats

An easier test replaced the known issue of links that all stall, while [a cure](giving-way.md#links-that-all-stall) stood. That cure and its tests are gone, and the known issue is back as it was.

Three tests went with the timed repeat: `TestARoundDoesNotRepeatWhatMayStillBeInAQueue`, `TestARoundDoesNotRepeatWhatWaitsForSlowDisks` and `TestARoundThatReachesNoMajorityDoesNotKeepTheOthersWaitingByAskingAgain`.
`TestARoundAsksAgainOnlyIfAConnectionBrokeOrForALaterRequest` now forbids any repeat for 3.7 s, where it forbade one for 0.5. The host's fake links now count a suspect as under 250 ms late unless a test says otherwise, so that the older tests still reach their rules.

A second reader accepts the removals: the first two tested exceptions to a repeat that no longer exists, and the renamed test forbids the third's repeat for longer. The fake links' change was not read.

## A count of allocations

`TestAStrangersChainIsNotSearchedNorCheckedForEachRequest` failed once with 15 allocations. That count is the whole process's, and earlier tests leave goroutines behind.
It now takes the least of four counts, which must still be zero. A chain that is checked again allocates in each. A second reader agrees.

## The answer after an attack

`TestNoClientTakesANodePastOneGiB` waited, without limit, for one answer other than `429`, and then demanded that the next request win. Once, that got `429` again, as the node was still reading the attackers' calls.
It now asks again after `429` or `503`, and must win within 7 s. So it has gained a limit, and no longer demands two admissions in a row. Its limit on memory is unchanged.
A second reader found that our first form also passed over a wrong status, and that is mended.

## A whole disk that counts as lost

In one regrouping seed a new holder was killed after its claim, and so came to count as a lost disk. Two others were rolled back, and all lost power. The nodes then asked for a `vouch` for that holder, as the manual says.
The simulated operator refused, since it vouches only for disks that have lost nothing, and took "counts as lost" for "has lost". It now vouches for such a disk if more than a minority count as lost.
The seed, the judge and its deadline are unchanged, and that run now recovers.
A second reader found it as strict. Every real loss clears the mark, so no vouch is dishonest, and nothing changes while only a minority counts as lost, which is all that the manual promises to survive unaided.
The count is of machines and not of one group's holders, so with more than five machines a needless wait for that vouch could pass.

## Two GOAWAYs, and a listing that ended early

- `TestAResultThatIsTooLargeEndsItsRun` took the first page of a listing for all of it. A page ends after 100 ms, so on a busy machine it was empty once. The test now follows the cursors, and still demands exactly one run.
- `TestAStoppingServerAnswersWhatItHasBegunAndBeginsNoMore` and `TestAClientThatDawdlesIsCutOff` expected one GOAWAY, and now expect [two](small-mismatches.md). The first comes at the same moment as before. A request between them is now served, and one after the second is refused.
- The audit logged a node as stopped 50 ms after SIGTERM, though a node serves for some seconds more if its readiness is watched. In a trial the judge took 446 right answers of that node for a minority's. The fault now lasts until the node has exited, as in `audit/machine.sh`.
- The audit's scene `doors` took the routes of chains, `once`, leaders and heartbeats for an administrator's, since they are newer than it, and failed because the proxy serves them. It now counts them, and claims, as callers' routes.
  So it does not see that the proxy passes on the trim of a chain, which a node allows only if the proxy's credential is an administrator's.
- The scene `packages-once` demanded that an action's fencing numbers are 1, 2, 3 and so on. Since the nodes run `once`, a caller whose time runs out before its action begins releases its number, so on a busy machine four names failed.
  The log of each had such a release. In a second run we printed the numbers, and the actions had not run under those that were skipped. The scene now demands that the numbers rise and, as before, that each run but the last declared that nothing happened.

A second reader found the first two as strict. The third is **narrower:** no deadline is owed by that node between SIGTERM and its exit. Its answers are judged as before.

## The known issue of links that all stall

`TestKnownIssueLinksThatAllStallPassForAnOverload` showed in every run, and [now shows in about one of ten](links-that-stall.md). Its scene and its demand that no call be shed are unchanged.
It has become a race with a ceiling, a tenth of the calls. `TestLinksThatAllStallCostFewCallsTheirAnswer` is new, and demands in the same scene that 95% of the calls of three runs are decided.

`TestKnownIssueLossyNodesAreNotPassedOverWhileLargeValuesFillSlowLinks` has become a race too, with its scene and its demand unchanged. Links that stall now send fewer packets, and so it failed to show in about one run of thirty.
A second reader accepts both. Neither had a ceiling before. What is lost is that a cure no longer makes them fail.

## Sources of release 0.2.0

A catch-up [no longer counts their pages](what-can-be-deleted.md#nodes-of-release-020), so five tests of `internal/core/replica` changed.
The one in which a catch-up ends beside two such sources now requires that it does not end, and that it ends once they are upgraded.
The one in which a move ends beside them is gone. So is a copy of the story `an_old_page_of_an_empty_disk_does_not_count` with such a source.
The tests of a late page and of a second loss now use today's sources, with the same stories and checks.
Fake pages in `internal/node` now state that their pull had no doubts, which the deleted code had assumed for them. The fake peer in `upkeep_test.go` now gives stamps.

## Counts of the stateless search

Three tests in `check/search/dpor_test.go` count the runs of a program that can break no promise, and one counts the states of Lamport's Paxos that a monitor is shown.
[Outlooks](stateless-search.md#outlooks) end the first kind after one run, and may show a monitor more than can happen. So those four now turn outlooks off, and demand the same counts as before.
With outlooks on, one new test demands that single run, and another that no state of Lamport's Paxos is missed. Every random program is searched both with and without them.
A second reader found the four as strict, since without outlooks the search is the old one. No test now shows that the default search gives a monitor only real states, and by design it does not.
The new mix had also shifted an index, so that the stateless search answered for a doubt of the proof by cases, in place of the merging search. That is undone.

## A further reading of the changes above

This reading covers the sections from "Two GOAWAYs" to "Counts of the stateless search". It compared the tests' sources, and ran none of the audit's scenes.

| test | verdict |
|---|---|
| the listing, and the two GOAWAYs | As strict. The stopping server is now tried both with and without an answer to its ping. |
| the audit's stop | Narrower, as said, and rightly: a node that still serves is no fault yet. The limit of 30 s and the exit code are kept. |
| `doors` | As strict. Each route that it now passes over is a caller's. It only ever sent GET and POST, so it never saw a trim. |
| `packages-once` | Slightly narrower. A takeover from a caller that was killed before it could report its run now passes for a skipped number. Every run that was reported is judged as before. |
| the two known issues of links | Neither demanded more than that its bug shows, and both now have a ceiling. The one of lossy nodes stops at the first bad period, so its ceiling holds only for that one. |
| sources of 0.2.0 | The two that are gone tested code that is gone, and the story that one copied remains. The catch-up's test now demands the safer outcome. |
| `TestOnlyMemoryThatIsInUseGetsHugePages` and `TestTheKnownIssuesAndTheirScriptsNameEachOther` | They went with the huge pages and the scripts that they tested. |
| the stateless search | As strict: the same counts of the same search. |

With outlooks on, one new test demands that single run, and another that no state of Lamport's Paxos is missed. Every random program is searched both with and without them. This change has had no second reader.

## A trim through the proxy

`TestAChainIsAppendedToReadFollowedAndTrimmed` expected the proxy to carry out a trim if its credential was an administrator's. The manual has always promised that the proxy passes on no administrator's route, whatever its credential.
The test now demands a refusal there, and goes on with a trim by the Go client. All its other steps are unchanged, and `doors` demands the same refusal. This change has had no second reader.

## A trim at the proxy, again

`TestARequestForAChainIsRefusedUnlessItsMeaningIsClear` expected a node's `409` for a trim at the proxy too. The proxy now refuses every trim, so the test demands `403` there, and `409` at a node as before. This has had no second reader.

## An import and key files

`TestTextThatADatabaseMayHaveChangedNeedsAFlag` again demands that `C:\\temp` alone is refused, as it first did. Three more of its cases changed from passing to refused, and none the other way.
`TestAWrongKeyIsRefusedAndNoPrivateOneIsShown` demanded that a private key after a space is refused. Such a file is now read, and the case has become a key with a space inside it.
The test of `once` after an import gives its pipe `--count`. A second reader found the first two as strict.
Another has compared all three, and `TestNoShareJoinsARunThatHasNone`, with their earlier forms, and found each as strict. The text that is still cleared, such as `C:\\temp` beside a sound line, passed before too. The key after a space must now decrypt, and a pipe without a count is refused in `import_resumed.txtar`.

`TestAChainWhoseGroupIsLostIsNotLeftWithOnlyItsTrim` looked only at the chain's own group, which [hid a bug](bugs/recovery-kept-a-stale-trim.md). It is now the first case of `TestATrimIsRecoveredInEveryGroupOnlyUpToTheLastBatchOfAnyDisk`, which looks at all. That has had no second reader.

## Withdrawals, and the time that a claim states

`TestASilentOwnerIsTakenOverOnlyByACallerWhoAsks` demanded that a claim which says it is two hours old is taken over at once. That was [the bug](bugs/skewed-clocks-took-over-live-owners.md).
It now demands the opposite, and that each such claim is taken over after a real silence.

`TestNoCopyOfARequestClaimsAfterItsCallHasLetGo` and `TestAReleaseStopsALateClaimAndSparesAnothersRun` demanded that a withdrawal on an unclaimed name uses up a fencing number, by the record that [bound the name](bugs/withdrawal-bound-the-empty-request.md).
The late claim must still be refused, and the next run must now have the number 1. The first test's case has moved to `TestAWithdrawalBindsNoRequestAndARepeatStoresNothing`.

A second reader found three losses, and mended them. The first test no longer showed a caller who does not ask beside a claim that is overdue.
The moved case had lost the withdrawal that is repeated beside another's run. And the late claim's status was not checked.

## An overtaken table, and a removed node that is lost

`TestAShipmentCarriesMarkersAndBringsNoRetiredRecordBack` demanded that a table which a retirement has overtaken is refused, and that refusal was [a bug](bugs/retirements-held-up-copies-and-missed-former-holders.md).
It now demands that the table is taken, and that its retired records cannot be read. As before, they must end up in no file and no count, and the scrub must pass.

`TestARemovedNodeIsNotSaidToBeStoredAsLost` demanded a refusal of every removed name, which [left a group waiting](bugs/changes-of-members-that-never-ended.md).
`TestARemovedNodeIsSaidToBeStoredAsLostOnlyIfItIs` demands that the answer agrees with what another node has stored, and a refusal where the name is ambiguous.
A second reader found that as strict. The first test had lost its table that begins after the retirement, and has it again.

`TestEveryReleaseIsUpgradedInPlace` no longer upgrades 0.2.0 and 0.3.0 one node at a time, since [their nodes are now refused](bugs/an-old-node-rejoined.md). A second reader found that to be by design. Both keep every scene, both stops under load and their old callers,
and must now be refused and then upgrade whole. 0.4.0 has both rolling upgrades with their old limits. Only its last node may no longer go back. That step requires an exit, and does not check the reason.

`TestNoShareJoinsARunThatHasNone` demanded that such a share exits with an error, which was the fault. It now demands that the share waits and loads nothing, and then joins the next first share. A second reader agrees.

## Stamps in the simulator, a burst of results, and what did not run

- **Half of the simulator's seeds ran without stamps,** which no server does. The first 2,800 now have them, and all 3,000 were run so once. The last 200 keep the old draw, by `--mixed-stamps`, and CI hunts the planted bugs with that too, since stamps expose a rollback before the defences behind them are tried.
- **Go's burst of 750 large results** had fallen to 150 after it failed. It is back, with its 60 s, as `TestKnownIssueABurstOfLargeResultsIsRecordedSlowly`. It is a race, since one run recorded 734 in that time and another all. It fails if fewer than half are recorded, or any ends otherwise in that time. It lacks the old test's rival, which the test of 150 keeps.
- **`TestOnlyASmallMachineMaySkipAJob`** allowed a skip on fewer than 16 cores. Its successor, `TestWhatDidNotRunFailsTheRunAndAStallDoesNot`, allows none.
- **The ceilings** of 50% and 98% in `test/deadlines` are unchanged, and an impaired majority in `.ci/judged` still has none. No series of sound runs has been recorded from which to set tighter ones.

A second reader found the burst and the successor stricter than what they replace, and did not read the simulator's change. Another read all four:

- The simulator's change is by design, and has a price. Sound code now runs without stamps in about 100 seeds, where it did in 1,500. The planted bugs are hunted as before.
- The burst is still weaker than the first test of 750, which allowed no late result. It does not follow a late result to its end, so it would miss the loss of one.
- A job with a stall exits 0 as before, but the last line now counts it as passed and not as skipped. The line above says so.
- The ceilings are unchanged.

## The Go client's requests

Requests now [go the way of proposals](one-way-to-the-nodes.md), so a client pings its nodes and follows the map where it used to keep to one endpoint. The mock nodes of `client` and `proxy` therefore answer pings without counting them,
and tests that watch one endpoint keep their client from the others. `TestAFirstRunTakesTwoRequestsAndADuplicateOrAReplayOne` counts the requests of `once` and beats, and no longer all. No limit has changed.
`TestAListingOrAWatchIsDeniedOnlyIfMostNodesRefuseTheCredential` had three nodes give two denials in all, which was one node's, since each was asked twice. It now has one, two or all of five nodes deny for good.
A second reader found that as strict. The count is narrower, since it would miss a request for a plain slot, but pings come by the clock and cannot be counted.

`TestTheMiddlewareRunsNothingWithoutVerdictAndStillGivesAResponseThatItCannotStore` demanded that a key stays at `409` after an outage, which was [the bug](bugs/withdrawals-were-given-up.md). It now demands the first response.

## The fates of claims

`TestClaimsSurviveABackupAndAnExportWithGaps` finds a claim's lines by their first letter. Its names were `a1` and `a2`, whose [fate](claims.md#shared-fates) is now under no letter. They are now `a/1` and `a/2`, so the same lines are left out, and the same answers required.
The search of claims lets the first claim end its own attempt once a rival has won one of its names, or a name is closed. Every scenario is still searched without shared fates. A copy of the results of each round is new in the model, since the code now changes them.
A second reader found the first test as strict. The search also excuses that claim once any name is retired, which concerns only whose turn it is, and no answer.
`TestTheMiddlewareRunsNothingWithoutVerdictAndStillGivesAResponseThatItCannotStore` demanded that a key stays at `409` after an outage, which was [the bug](bugs/withdrawals-were-given-up.md). It now demands the first response. A second reader found it as strict: the body counts the handler's runs, so a second run would show.

## The deadline of `once`

`TestACallOfOnceHasOneDeadlineForAllItsSteps` at first demanded `503`, and one run in five got `429`, since links that all stall pass for an overload. The promise is a refusal, so it now takes either,
and repeats its last look. Without the deadline it still fails, on a late `204`. This has had no second reader.
The search of claims lets the first claim end its own attempt once a rival has won one of its names, or a name is closed. Every scenario is still searched without shared fates. A copy of the results of each round is new in the model, since the code now changes them. This has had no second reader.

A second reader, who wrote none of this, found each of these tests as strict as before, with one exception. The count of a first run's requests would have missed a read of a slot, of the map or of a listing, and now counts those again.
That reader also checked the conformance suite's changes under [Withdrawals](#withdrawals-and-the-time-that-a-claim-states), and ran the new tests of secrets in errors, debts, suspension and the credential files' lock against the code before their fixes. Each failed.
Nothing tested that the packages keep a key out of what they print, which `TestWhatAPackagePrintsOfAnErrorOrAProposalHoldsNoKey` now does.

## Terms under a rate limit

`TestATermAndARunOutlastTheirClientsAppendsUnderARateLimit` failed twice on three crowded cores: once Go lost its term, and once Node's run was taken over. Its author then made it run alone, and changed no limit or load.

A second reader ran five copies at once on three cores, with Node's event loop and Go's renewals timed. Of seven runs, Node failed five, each Python client four, and Java none.
Node's process then had about 5% of a core: single turns of its loop took 2 to 4 s, with 0.1 to 0.3 s of processor time, and no schedule keeps a lease of 5 s through that. Python was not timed.
Go never failed, and none of its renewals took 0.4 s. Its one failure left no log, so that cause is not proved.
A node's pacing cannot be the cause, since each client here has an identity of its own, and so a backlog of one request for each connection. So the test still runs alone.

With a shared identity the pacing did [hold renewals back](bugs/renewals-waited-behind-a-ping.md). That has a test of its own, which runs beside the others.
`TestClaimsSurviveABackupAndAnExportWithGaps` finds a claim's lines by their first letter. Its names were `a1` and `a2`, whose [fate](claims.md#shared-fates) was for a while under no letter. They are now `a/1` and `a/2`, so the same lines are left out, and the same answers required.
`TestASealOfEverythingKeepsAHolderThatWasToldAndCutsShortOneThatWasNot` first seals one name and not both, since a seal now keeps the proof of each win under it.
The search of claims lets the first claim end its own attempt once a rival has won one of its names, or a name is closed. Every scenario is still searched without shared fates. A copy of the results of each round is new in the model, since the code now changes them. This has had no second reader.

## The scenes of disks take turns in CI

`TestNoPromiseIsBrokenByANodesOwnDisk` played its four scenes side by side, on eight cores that two other packages shared. It now has the lane of deadlines, and plays them in turn ([why](stalls-in-ci.md)).
A second reader found each scene's load, faults, seed, limits and judge unchanged, and every test still run. What is gone is the starvation of the nodes by other scenes, which no scene asked for.
That starvation did show two faults: [a refusal of losers](bugs/a-hiccup-refused-the-losers.md), which is mended, and calls that are shed when all nodes are starved for seconds, which is a known issue.

The core may now import `bytes` and `strconv`. Neither can reach a clock, chance, the network or a disk.

## A closed Java client's descriptors

`TestAClosedJavaClientFreesItsThreadsAndConnectionsWithoutACollection` failed once, with one descriptor more after ten clients than after one. It did not say which.
A Java program without the client shows that the JVM opens its container's memory files by itself: 7 of 56,579 looks met one. So the test no longer counts what is open under `/sys` and `/proc`, and names the rest when it fails.
That this was the cause is inferred. The test then passed 44 times beside other work. Every socket, pipe, selector and other file still counts.
A second reader found it as strict, but could not exclude a race: a connection that is still opening gets 100 ms to be cancelled. A failure that names a socket would point there.

## New draws of the simulator that failed

Two draws were narrowed after they had failed. Neither had ever been required, and each is now a known issue with a test.

- With the slowest nodes and a crowd that calls `once`, a freeze lasts 4 s and not 8. The longer one failed in one seed of eight, for a cause that was not found.
- The seeds of overloads keep right clocks, as they did before. With skewed ones, 2 schedules of 30 were slow to recover.

When the overloads began to take seven kinds of call in turn, only 10 of CI's seeds were left for proposals. A draw of their own gives them their 32 again. The other kinds have 4 s more to recover than proposals do, and a p99 of 1.5 s counts as recovered for them.

## A late copy of a begin

`TestAReleaseStopsALateClaimAndSparesAnothersRun` failed once, apparently because a request that was still on its way reached the nodes. Its front now refuses those.

## What a second reader found weaker beside clocks, hedges and leases

- **Wrong clocks.** In the skewed half of the seeds, the feed's judge discounts `complete` by the skew, and the reader drops its cursor's ticket as it reconnects. A rule's watermark falls back by the skew, so it may retire nothing. The earlier checks thus cover half as many seeds.
- **Closed elections.** Half of the seeds with chains may seal or retire their only election, after which it tests no more terms.
- **Hedges after a slow answer.** The known issue played an answer of 1.5 s. The ordinary test now plays 1.3 s and allows 2.3 s, and the known issue 1.9 s. No test shows the 1.6 s that its entry names.
- **A surge of claims.** The known issue on real nodes has 200 clients in place of one, and allows nine tenths to be late. That one client recovers is tested only with simulated nodes.
- **A lease of 3 s.** Its test passes with a mock that links again after 100 ms, where it took 1 s. The nodes' own tests of knocking, and [the measurements](bugs/a-cut-of-half-a-lease-ended-terms.md), support that figure.

## A change log of a millisecond on the slowest links

Seed 1523 failed in CI: two emptied nodes were still scanning after a minute, and their sources kept pruning the points from which the scans had begun. [That draw](bugs/a-short-lived-log-outran-a-scan.md) keeps a log for less time than one pull takes, which switches off the product's guard.
The one seed in twelve that may have slow links now keeps its log for 2 s. Its links, every other seed, and every judge are as they were. A second reader found the draw wrong, proposed this form, and found the cause only partly shown. The product is unchanged, so the two extremes no longer meet in any test.

## A node that is emptied during a restore

After seed 2799 had failed, [such a node's minute](bugs/a-restore-outran-a-refill.md) was made to count from the end of the restore's run, and no longer from its own start. **That is weaker,** and the bug is a known issue. Nodes that are killed or lose power are judged as before.
