"""What checks each row of promises.md, and what the scenes' reports say of it.

A row names any of these:
    a promise of the judge's, by its word below    in every scene
    a scene                                        all that it tested
    SCENE:WORDS                                    those of its promises that contain the words
    TestSomething                                  the tests whose names begin so; they run in the group "tests"
    Known:Something                                a TestKnownIssue..., while it exists. Name the test that takes its place.
    (words)                                        what of the row none of these reaches; "(given up ...)" breaks it
"""
import functools, re, subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
JUDGED = {
    "same": "every answer for a slot is the same value", "proposed": "the decided value was proposed for that slot",
    "winner": "exactly one proposal wins, and is told so for ever", "linearizable": "answers are linearizable, undecided included",
    "allowed": "every answer is one that the contract allows", "minority": "a minority refuses rather than guesses",
    "read-back": "every confirmed decision is read back from every node", "no-exit": "no node exits unless it is told to",
    "exported": "an export holds, once, all that was told before it",
    "owed": "a majority up for 5 s answers within 2 s", "owed-impaired": "an impaired majority up for 5 s answers within 2 s",
    "late": "a node answers or refuses within 2 s", "late-proxy": "the proxy answers or refuses within 2 s",
    "not-recovered": "a node catches up and votes again unaided", "readyz": "a node is ready once it must vote, and not in a minority",
}


def books(*promises: str) -> str:
    """Names these promises in each scene of the group "books"."""
    return ", ".join(f"books-{scene}.all:{words}" for scene in ("crashes", "disks", "fleet") for words in promises)


def names(*promises: str) -> str:
    """Likewise for the group "names"."""
    return ", ".join(f"names-{scene}.all:{words}" for scene in ("faults", "upgrade") for words in promises)


ROWS = {
    1: "same, TestFormerHoldersDoNotFormTheOldGroupAgain, TestAFinishedMoveOutlastsTheFormerHoldersDisk, Known:AMajorityPutBack, Known:ANodeResumed, Known:ABootstrapWithoutItsRecord, TestADiskThatReplacesAnotherDoesNotOpen, TestAnEditedFileWithANewChecksum, Known:ADecisionThatSurvivesOnly, (a node that lies)",
    2: "Known:AProducerThatDies, proposed, (a node that lies: see the known issues)",
    3: "same, linearizable, Known:AMajorityPutBack, Known:ANodeResumed, Known:ABootstrapWithoutItsRecord, TestADiskThatReplacesAnotherDoesNotOpen",
    4: "owed, owed-impaired, Known:AMajorityWaitsAfterReboots, Known:RebootedNodesWait, Known:FailingLinks, Known:ARestartBesideSlow, Known:SlowDisks, TestACounterThatComesBackAfterAThousand, TestALateNodeReadsAHalfClosed, Known:ACrowdWaits, Known:TheBacklogOfALongFreeze, Known:ASurgeInHTTP1, Known:ARebootNeedsAVouchAsASeatMovesOn, TestSmallValuesThatFillAVerySlowLink, Known:LossyNodesAreNot, Known:OneLargeValue",
    5: "minority",
    6: "replays:replays, TestNoMethodReportsAViolationThatDoesNotReplay, TestAnEndingIsSearchedAsItIsReplayed, TestEveryMessageAndEventHasATrace",
    7: "peak-kill.all:majority up, TestFortyRivalsOverAllNodes, (a thousand rivals)",
    8: "blackout.all:read back, regions-power-loss:read back, TestAPowerLossAtAnySync, (a real loss of power)",
    9: "fill, peak-kill.all:majority up, (50 million slots: it keeps half a million)",
    10: "TestEveryMixOfReductionsAgreesOnRandomPrograms, TestLamportsPaxos, TestNoSearchFallsIntoATrap, TestTheCheckerCatchesAVote, proofs, (the one merging search that its verifier rejected)",
    11: "TestTheFirstStepsOfTheREADME, TestTheReleaseIsWholeStatic",
    12: "TestInitAndServeRejectMistakes",
    13: "not-recovered, (given up: a new cluster needs bootstrap, and a node needs a lasting counter)",
    14: "no-exit, upgrade.all:SIGTERM, TestANodeOutlivesTheReaderOfItsLog, (given up where no lasting counter can be written: the node exits)",
    15: "allowed",
    16: "winner, TestAKeyThatBeginsLike, TestAProxyThatMergesSlashes, Known:AMajorityPutBack, Known:ANodeResumed, Known:ABootstrapWithoutItsRecord, TestADiskThatReplacesAnotherDoesNotOpen",
    17: "linearizable, Known:AMajorityPutBack, Known:ABootstrapWithoutItsRecord, TestADiskThatReplacesAnotherDoesNotOpen, Known:ANodeResumed",
    18: "read-back, Known:AMajorityPutBack, Known:ANodeResumed, Known:ABootstrapWithoutItsRecord, TestADiskThatReplacesAnotherDoesNotOpen",
    19: "late, Known:CallersInHTTP2, Known:ACrowdWaits, Known:ASurgeInHTTP1",
    20: "linearizable, TestAWaitThatIsShedGoesTo, TestAWaitEndsWithTheDecision, (waits of hours)",
    21: "readyz, TestANodeWhoseFlushHangs, TestANodeWhoseReadsHangIsNotReady",
    22: "TestEveryProtocolTellsTheSameStory, TestWhatIsTooLargeIsRefused",
    23: "TestWhatIsRejectedChangesNothing, TestNothingIsDecidedByARequestThatIsSmuggled, TestTheShippedProxiesDecideNothing, TestHAProxyDoesNot",
    24: "allowed, TestEveryErrorIsAProblem",
    25: "doors:If-None-Match, doors:Verdict-Timeout",
    26: "allowed, TestRivalsInOneBatch, TestABatchOfAnySize, TestNoBatchTakesTextForBase64",
    27: "TestTheAlertsHaveTheirSeries, TestEverySeriesThatIsAskedFor, TestADiskThatHangsWhileIdle",
    28: "TestProposeReadAndStatusExit, TestScripts",
    29: "TestAListingHasEveryDecision, TestEveryListingIsComplete, TestAReaderListsItsOwnPrefix",
    30: "peak-kill.all, peak-two-down.all, freeze-one-8s.all, Known:ACrowdWaits",
    31: "peak-cut-off.all, minority, (cuts that are long or partial), (given up for a node that has met no majority of voters since it started: it refuses what it knows)",
    32: "frozen-majority:majority up, frozen-majority.http2:majority up, frozen-majority.go:majority up, three-return:majority up, far-outage:majority up, "
        "freeze-three-8s.all:majority up, freeze-three-20s.all:majority up, Known:ACrowdWaits, Known:CallersInHTTP2, Known:TheBacklogOfALongFreeze",
    33: "hung-reads.all, Known:ARefillFromDisksWithSlowReads, TestANodeWhoseFlushHangs, TestANodeWhoseReadsHang, TestANodeWhoseLogIsBlocked, TestANearlyFullDiskRefusesWrites, TestANodeWhoseDiskIsFull, TestAFullNodeDeletesItsStray, TestADiscardNeedsNoRoom, Known:RebootedNodesWaitForAFifth",
    34: "far-slow-disks.all:majority up, Known:ARestartBesideSlow, (links that fail meanwhile: see the known issues)",
    35: "TestANodeWhoseFlushFails, TestNoFailedReadCostsASoundStore, TestNoSingleFailedWrite",
    36: "not-recovered, TestACatchUpOverASlowLink, TestACatchUpLeavesASource, TestADiskThatReplacesAnotherDoesNotOpen, Known:OneLargeValue, (given up where no lasting counter can be written: the node needs an operator)",
    37: "TestAStoreWhoseDirectoryIsDeletedWhole, TestDamagedFilesAreKeptAside, TestScrubFindsRot",
    38: "rolled-back-machine.all:same value, two-rollbacks-long-pause.all:same value, TestTwoMachinesThatAreRolledBackWhole, Known:ANodeResumed",
    39: "blackout.all:catches up, three-return:catches up, Known:AMajorityWaitsAfterReboots, Known:RebootedNodesWait",
    40: "TestANodeThatWasAwayGetsItsCopies, TestACatchUpOverASlowLink, TestASummaryWithoutItsCheck",
    41: "some-groups-down.all:majority up, TestGroupsWithoutAMajority, TestTheChartsServiceLeadsToTheSound",
    42: "reboot-during-replace.all, TestAGroupOfThreeKeeps, TestARebootNeedsNoOperatorThoughANewNodeWasRemovedAfterItsClaim, Known:ARebootNeedsAVouchAsASeatMovesOn",
    43: "clock-jumps.all, (with TLS, a clock outside the dates of the certificates)",
    44: "Known:LogsThatAreRestoredWithoutATruncation, moved-directory, TestACopyThatNobodyFlushed, TestAnOldCopyThatNobodyFlushed, (a real loss of power)",
    45: "TestARebootWithTwoAwayWaits, TestThreeLostDisksWait",
    46: "TestOnlyTwoFlagsSpare, TestNeitherFlagLets, TestATrustedDiskNeedsNoVouchWhileItsSeatChangesHands",
    47: "mistyped-data.all:recovery, mistyped-data.all:same value, mistyped-data.all:an export, TestARecoveryKeeps, TestNoReplicaVotesUntilItHasMerged, TestAMachineThatIsPutBackWhole, TestARemovalEndsWithoutAMember, TestABadFirstCommit",
    48: "all-five-unmounted.all:five disks, TestFiveMachinesThatRebootWithout",
    49: "conflict, Known:ADecisionThatSurvivesOnly, TestAMachineThatWasStoodInFor, TestAStoredChoice",
    50: "surge.all, Known:LinksThatAllStall, TestFullLinks, Known:ASurgeInHTTP1, Known:AtTwiceCapacity, Known:CallsWaitLong, TestSmallValuesThatFillAVerySlowLink, TestLargeCallsThatHaveEveryPlaceLeaveRoom, Known:OneLargeValue",
    51: "peak-replace, Known:ANewNodeIsLate, peak-shrink.all, reboot-during-add.all, reboot-during-replace.all, TestANewHolderThatCannotReachTheOldHolder, TestAnAddEndsBesideABareMajority, TestARemovalEndsWithoutAMember, TestARemovalGivesNoSeat",
    52: "Known:NoSeatMovesBeside, interrupted-changes.all, TestALearnerThatWaitsForADeadNode",
    53: "removed-node, Known:WithTLSARemovedNodePasses, (given up with TLS: it passes no request on)",
    54: "spare-records",
    55: "TestANodeMovesToAnotherAddress, TestAnEditedFileWithANewChecksum, TestANodeRefusesAClusterFileWhosePlacement",
    56: "zones",
    57: "regions-move.all, TestHomeRulesChangeUnderLoad",
    58: "regions-cut-off.all:majority up, regions-power-loss:majority up, Known:ASurgeInHTTP1",
    59: "exported, TestEveryExportIsComplete, TestAnExportCutAtAnyByte, TestAnExportToAFileIsComplete",
    60: "TestAnExportCarriesEveryWin, TestAnInterruptedImport, TestAnImportNeverGuessesAnOwner, (that it refuses keys of no identity)",
    61: "names-upgrade.all:upgrade, upgrade.all, TestAnUpgradeUnderLoad, TestTheRecordedDataOfEveryRelease, TestPowerMayFailAtAnyWriteOfAConversion, (given up from peer protocol 4: every node stops, and there is no way back)",
    62: "TestADirectoryOfAnotherFormat, TestAPeerOfAnotherProtocol",
    63: "TestProposeReadAndStatusExit, TestHungDisksLetNoThirdNodeStop, TestADiskThatHangsWhileIdle, (that inspect changes nothing)",
    64: "TestAnUpdateWaitsWhileItsPod, TestByDefaultRestoringEveryClaim, (Kubernetes itself: the pods are processes)",
    65: "Known:HAProxyEndsTheWaitOfAHalfClosed, TestTheReleaseIsWholeStatic, TestThePackageHoldsAUnit, TestTheShippedProxies, TestHAProxyServesTheSound, Known:NginxGivesConnections, Known:ABurstOfBatches, TestHAProxyHasNoStockClient, TestACallerWhoTakesNoAnswers, TestAWaitThatIsStillUndecided, TestHAProxyDoesNotGiveUp, TestWaitsDoNotTakeEveryStream, TestNginxIsNotBehind, TestWaitsThatBeginTogether, TestHAProxyIsNotBehind, TestAClientBehindNginxSettles, same-bytes, (systemd itself)",
    66: "winner, TestAWinnerWhoseReplyIsLost",
    67: "packages:majority up, packages-nginx:majority up, packages-haproxy:majority up, TestAFrozenOrKilledNodeCosts, TestAClientBehindABalancerLeaves, TestRequestsThatABalancerGives, TestAProbeThatABalancerGives, TestAnEndpointThatHasBecome, TestAFrozenNodeIsHedged, Known:TwoFrozenNodesAreHedged, TestAClientEarnsItsRetries, TestANewClientIsServedThough, TestTheHedgesOfALargeBatch, TestAClientBehindNginxSettles, TestNginxIsNotBehind, TestHAProxyIsNotBehind",
    68: "TestTheGoClientSaysWhatBecame, TestAMinorityGivesNoAnswer, TestARefusalIsRetried, TestHAProxyDoesNotSendAProposalAgain, TestAProxysOwnRejection",
    69: "TestNoAnswerComesFromAnotherCluster, TestOnlyAWholeReply, TestANodeThatTheAuthorityDidNot, TestNoClientUsesAStranger, TestSilenceDoesNotLeave, TestAClientWithEndpointsMustKnow, TestACredentialKeepsItsClient",
    70: "TestAwkwardNames, TestAnNginxThatCleansPaths",
    71: "TestAClusterThatRefusesOrStalls, TestAPythonClient, TestAWaitEndsWithTheDecisionIts, TestManyCallsAtOnce, TestWaitsThatBeginTogetherDoNotHoldUpANewJava",
    72: "packages-once:same result, packages-once:at most once, TestOnceRunsOnce, TestOnceRecordsAFailure, TestAnOwnerIsKilledAtEachStep, TestAnActionThatDeclaresNothing, TestOnceDoesNotRunAgainAfterARecovery",
    73: "TestALiveOwnerKeepsItsClaimAndADeadOne, packages-once:fencing, packages-once:highest, packages-once:mismatch, TestAnOwnerThatWasOnlySlow, TestTakeoversUnderFaults",
    74: "same, winner, TestRivalsWhoseProxyIsKilled, TestTheProxyMeansWhatANodeMeans",
    75: "late-proxy, Known:CallersInHTTP2",
    76: "doors:the proxy, TestNoCallerTakesTheProxyPast",
    77: "TestBothPortsSpeakOnlyTLS13, TestACrowdOfHandshakes",
    78: "TestEachRouteNeedsItsRight, TestEveryRouteTurnsAway",
    79: "TestEachRouteNeedsItsRight, TestARevokedNodeIsCutOffAnd, TestAnIdentityDoesNotInherit, Known:AnIdentityInherits, TestANodesContainerHoldsOnly, TestEachPodIsGivenOnlyTheSecret, TestClientsSendNothingToANodeWhose",
    80: "TestARevocationReaches, TestARevokedNodeIsCutOffAnd",
    81: "doors:in a log",
    82: "doors:audit log, TestTheAuditLogNamesActs, TestEachChangeOfMembersIsLogged",
    83: "TestARateLimitHolds, TestAFloodInHTTP2IsRead, Known:AFloodingTenant, TestAFloodInHTTP2IsPaced, Known:AFloodInHTTP2CanEvade",
    84: "TestNoClientTakesANodePast, TestRivalsWithLargeBatches, TestStrangersAtBothPorts",
    85: "TestWhatIsTooLarge, TestASlowSenderIsCutOff, TestASlowReaderIsCutOff, TestAGRPCConnectionIsTold, TestANodeHoldsItsWaitingReads, TestManyHealthChecks",
    86: "TestAFloodOfConnections, TestACrowdOfHandshakes, TestATenantsStorm, Known:AStormKeeps, TestAFloodOfHellosFromOneIPv6, TestAFloodOfHellosFromMany, Known:AFloodOfHellos",
    87: "doors:without TLS, TestAPanicWhileServing",
    88: "TestTheCheckerExitsAsPromised, TestASearchThatIsStoppedIsNoPass",
    89: "replays:certificate, TestACertificateHoldsOnly",
    90: "proofs, (the rows that take over 100 s)",
    91: "replays:planted, replays:damaged, TestAViolationBecomesAShortStory, (all but four of the planted bugs)",
    92: "TestNondeterministicHandlers, TestNoSearchOrVerifierIsFooled, TestASpecificationIsGivenFaithful, TestTwoInstancesOfAGeneric, TestAHandlerThatNeverReturns",
    93: "simulator, Known:FailingLinks",
    94: "judge, TestEachRuleOfSafetyCanFail, TestOnlyWhatLeavesNoTime, TestARecorderThatFellShort",
    95: "(the figures need the machines that they name)",
    96: "bootstrap, Known:ABootstrapWithoutItsRecord, TestAnInterruptedBootstrap",
    97: "recovery-under-load.all:a recovery, recovery-under-load.all:an apply, TestAPlanReportsADecisionWhoseVote, TestASalvageFindsADecisionWhoseVoteIsDamaged, Known:ASalvageLosesALargeDecision, (damaged disks, and the report of groups)",
    98: "recovery-under-load.all:the new id, TestAMachineThatIsPutBackWhole, TestARecoveredClusterAnswersOnly",
    99: "spare-machine.all:spare, spare-machine.all:same value, spare-machine.all:one proposal wins, spare-machine.all:linearizable, (--trust-disk)",
    100: "twins",
    101: "lasting-counter",
    102: "upgrade.all:same value, upgrade.all:one proposal wins, upgrade.all:read back, upgrade.all:upgraded nodes, upgrade.all:a new node",
    103: "another-cluster:knows its cluster, (the packages and the proxy)",
    104: "packages-once:declares, (the Go client)",
    105: "Known:ALogThatIsLostButFor, TestOnceGoesOnFromEverySubset, TestAnImportLeavesNoGap, TestOnceDoesNotRunAgainAfterARecovery, TestOneHighSlotOfOnceIsNotCopied",
    106: "another-cluster:export, another-cluster:import",
    107: "another-cluster:stated twice",
    108: "doors:keeps its identity, TestACallKeepsItsIdentity, TestOfNodeProcessesFromOneSnapshot, TestOfAPythonProgramsForks",
    109: "doors:private socket",
    110: "TestEachPodIsGivenOnlyTheSecret, (Kubernetes itself)",
    111: "TestABatchUnderARateLimitIsPaced, TestAHugeBatchCompletes",
    112: "TestCertificatesWorkAsOther, TestARunningClientOutlives, TestAHostMayHaveAnyName, TestANameServesWhileAny",
    113: "Known:ALossOfPowerOnBtrfs, merges.all:same value, merges.all:one proposal wins, merges.all:read back, merges.all:old slot, merges.all:damages no store, full-stores.all:read back, TestEveryReadShowsTheLastWrite, (a real loss of power: in the scenes only logs lose writes)",
    114: "merges.all:rotted, merges.all:old slot, full-stores.all:same value, TestAMissingShortOrSwappedTable, TestAChangeLogThatIsLostOrRotten, (the scrub's pass of two days)",
    115: "overload.all:old slot, overload.all:outgrown, TestBeyondItsBudgetASetReads, (the alert)",
    116: "TestANewSlotIsNearlyAlwaysKnown, TestAMergeNeedsRoomForOnly, TestALargeTableTakesLittleMemory, (a whole node's memory)",
    117: "refills.all:same value, refills.all:one proposal wins, refills.all:read back, refills.all:old slot, refills.all:ready unaided, refills.all:damages no store, only-copy.all:old slot, only-copy.all:read back, TestARefillGoesOnFromItsLastTable, TestACatchUpLeavesASource, (30 million records in a minute)",
    118: "TestRepairUnderSteadyLoadCopiesNothing",
    119: "moves.all:same value, moves.all:one proposal wins, moves.all:read back, moves.all:old slot, moves.all:a move ends, seats-come-and-go.all:a move ends, seats-come-and-go.all:old slot, seats-come-and-go.all:same value",
    120: "TestANodeThatNeverCameIsNamed, TestAStoppedGroupHoldsUpNoMove, TestALearnerIsDroppedAtNoCost",
    121: "control-group-stopped.all:same value, control-group-stopped.all:one proposal wins, control-group-stopped.all:read back, control-group-stopped.all:old slot, control-group-stopped.all:control group",
    122: "overload.all:same value, overload.all:one proposal wins, overload.all:read back, overload.all:old slot, overload.all:flood, overload.all:catches up, TestAtTwiceCapacityCallsAreRefused, Known:AnOverloadOfLargeValues, (the 80% on real nodes)",
    123: "TestAMalformedRequestCostsOnly, TestACutBodyIsNeverTaken, TestAFloodOfFramesThatAskForNothing",
    124: "TestABatchLeavesOutTheValues",
    125: "upgrade.all:read back, TestAConversionSurvives, TestAConversionWithoutRoom, TestAMapOfAnEarlierReleaseIsRaised",
    126: "(it needs the fifty machines)",
    127: books("was never decided", "never called undecided or sealed", "only the winner") + ", TestReadersOfASealedSlot, lone-votes:was never decided, lone-votes:never called undecided or sealed",
    128: "TestARestoreAsksAboutTheNames, TestARecoveredClusterFinishesAHalfDoneSeal, TestAStepThatTheLastReleaseRecordedIsInDoubt, " + books("late rival", "a closed slot", "has one value") + ", TestARecoveryKeepsMarkers, TestAGroupThatHasLostAllItsDisksGets",
    129: books("count and digest", "a sealed listing") + ", lone-votes:listing, lone-votes:late rival",
    130: books("without its order") + ", books-crashes.all:an order goes on, TestARetirementOutlives",
    131: books("a rule retires") + ", TestNoWatermarkIsEarly, TestAShortRetentionBounds",
    132: "TestNoSealHidesHalfRetiredNames, TestOnePartOfAHalfDoneStep, TestAnExportHasAStepThatHasJustSealed, TestALaterLooseSealDoesNotHide, " + books("a restored cluster") + ", TestAnImportRetiresFirst",
    133: books("a closed slot") + ", TestEveryWayInTellsSealed, TestEveryClientTellsSealed, TestOnceRunsNothing, TestASealEndsTheWaits",
    134: "TestABurstOfLargeResults, Known:APythonProgramThatWaitsForAll, TestAPythonDeputyConnectsBeforehand, TestALiveOwnerKeepsItsClaim, TestASilentOwnerIsTakenOver, TestListRunsGivesTheLastRun",
    135: "TestAWatchMissesNothingWhileNodesFail",
    136: "books-fleet.all:healed unaided, books-fleet.all:used again, TestASpareHoldsSeatsOnly, TestADeadSpareDoesNotCount, TestALearnerWithAFullDiskIsReplaced, TestHealingHoldsOff",
    137: "books-fleet.all:a list , TestAListIsReachedWithFewMoves, TestAClusterThatGrowsInManySteps",
    138: "books-fleet.all:drain, TestTheUnitDrainsAtAShutdown, (a real systemd)",
    139: "TestSnapshotsOfDrainedMachines, TestTwoSnapshotsFromBeforeAVouch",
    140: "books-fleet.all:lost, TestALostMachineIsNotWaitedFor, TestLosingMachinesLowersNoQuorum, TestOneCommandEndsTheWait",
    141: "TestABridgedLogIsRetiredOnlyAsAWhole, books-disks.all:retired values, TestAnErasureGoesOn, (billions of records)",
    142: books("a backup") + ", TestABackupGoesOnAfter, TestDamageIsReported, TestAMergeLosesNothing, lone-votes:a backup, (the 5 s)",
    143: books("a restore") + ", TestAClosedClusterAnswersNoClient",
    144: "TestASlowCallIsLogged, TestAnOverloadIsCountedAndNot, TestATraceReachesTheNodesLog",
    145: books("the feed") + ", TestAFeedWaitsForAMajority, lone-votes:the feed",
    146: books("the feed catches up") + ", TestACursorIsRefused, TestAFeedShowsKeysOnly, TestAFeedScansOnceEveryNode",
    147: "TestAConsumerThatStandsStill, (the figures)",
    148: "TestVotesThatNobodyAsksFor",
    149: "TestADrainedNodeKeepsItsSeats, TestHealingAndAChangeSaySo, TestHealingCanBeTurnedOff, (the order and the rate)",
    150: "Known:NodesThatDrainThemselvesTogether, Known:ANodeThatDrainsItself, TestANodeThatDrainsItself, TestDrainsThatRunAtOnce, TestADrainedNodePassesRequestsOn, TestAWordNamesANodeBeforeAZone, TestADrainIsRefusedOnlyForWhatLasts, (given up for groups of three: a reboot needs all three)",
    151: "TestTwoThousandNodesJoin, TestContactsAloneBringAMap, (a thousand processes, and the chart on Kubernetes)",
    152: "TestTheStatusGivesEachStoppedGroup, TestTheStatusNamesASlow, TestTheStatusShowsTheSpace, TestAnExportThatSkipsAGroup",
    153: "books-disks.all:count and digest, TestASpanKeepsToItsRange, TestEachRouteNeedsItsRight, (the question, and the audit log)",
    154: "(it needs a quiet machine)",
    155: "TestScripts",
    156: books("a restored cluster") + ", TestALaterRunSkipsWhatWasLoaded, TestADamagedBackupIsRestoredOnly, TestASlotWithTwoDecisionsHoldsUp, (the rate)",
    157: "TestPagesOfTheFeedGoOn, TestTheFeedInGRPC, TestAFeedThroughTheProxy, TestANodeThatReachesNoMajoritySends, (its cost)",
    158: "parked-snapshots, TestTwoSnapshotsFromBeforeAVouch",
    159: "seal-later, TestAHalfDoneSealOnASurvivor, TestASealThatWasUnderWayDoesNotOvertake",
    160: "backup-clocks, TestABackupKeepsItsOwnTime, TestANodesClockDoesNotMakeABackup",
    161: "haproxy-keyless, TestHAProxySaysThatTheOutcomeIsUnknown, TestHAProxyKeepsTheStatusOfAnErrorInGRPC",
    162: "go-crowd, TestAQuietClientSeldom, TestAQuietStreamHasNoGoroutines, TestAQuietClientSoon, TestAQuietClientDoesNotMultiplyItsCallsInAnOutage, (200,000 connections)",
    163: "TestTheChartsServiceLeadsToTheSound, (Kubernetes itself)",
    164: "TestHellosFromEveryIPv4Network, TestAnonymousRequestsAreHeldOnly",
    165: "TestTheServerTheChartAndThePackagesHaveOneVersion",
    166: "TestAnOrderHoldsMemoryOnceInANode, TestManySealsCostNoQuadraticTime",
    167: "(it needs stores of 100 million records)",
    168: "(it needs the fifty machines)",
    169: "rolled-back-machine.all:same value, two-rollbacks-long-pause.all:same value, old-disk.all:same value, TestFormerHoldersDoNotFormTheOldGroupAgain, TestAFinishedMoveOutlastsTheFormerHoldersDisk, (every timing)",
    170: "TestANodeWithoutASeatPassesOnWhyTheGroupWaits, (the other reasons)",
    171: "TestADrainedNodePassesRequestsOn, (a node that catches up or is full)",
    172: "TestAStoreFromBeforeSealsIsToldFromItsBackups, Known:AHoleThatIsFilled, Known:AChmodOfTheLogs, (a remount)",
    173: "mistyped-data.all, (the line in the log)",
    174: "TestADrainedNodePassesRequestsOn, TestNodesThatDrainAtEveryStop, TestTheUnitDrainsAtAShutdown",
    175: "TestScripts",
    176: "TestAWipedNodeWithItsFirstClusterFile, TestANewNodeGetsAMapThatIsDecided, (the new node's 503)",
    177: "TestScripts, (home list)",
    178: "TestWaitToStopWaitsForANodeThatIsOutOf",
    179: "TestASpareHoldsSeatsOnlyWhileANodeIsAway, TestASpareOfTheSameZoneTakesTheSeats, TestASpareKeepsItsSeatsOnceTheDeadNodeIsRemoved",
    180: "books-crashes.all:count and digest, TestADigestIsTheSumThatTheManualDescribes",
    181: "books-fleet.all:no 410 comes without, TestASpanKeepsToItsRange, (--slot)",
    182: "books-crashes.all:a rule retires nothing early, TestOnlyNamesThatFitThePatternAreDated, TestARuleRetiresByTheTimeInTheName",
    183: "TestASiteThatIsDestroyedUnderLoad, (a longer period; unset; a recovery)",
    184: "TestWatchSkipsNothingHoweverOften, TestWatchSavesNoCursorPastLines, TestWatchKeepsNoCursorForAnOutput",
    185: "TestWatchSkipsNothingHoweverOften",
    186: "TestAFeedFromNowGivesACursorBeforeAnyDecision, TestWatchFromNowSavesItsPlace, TestAMinorityGivesNoCursorOfNow",
    187: "TestAFeedFromNowGivesACursorBeforeAnyDecision, TestAFirstPageUsesItsWait, (the times)",
    188: "TestAFeedFromNowBeginsBesideStoppedGroups, TestAFeedWithOneNewDiskInABareMajoritySaysWhy",
    189: "TestAFullDiskIsNamedAndNothingIsSkipped, TestDamageIsReportedAndEndsTheStatedTime, (the exit codes; a folder in use or of another cluster)",
    190: "TestDecisionsAreBackedUpWhileTheBooksGiveNoAnswer, (a real outage)",
    191: "TestAnExportToAFileIsCompleteOrFails, TestAnExportThatSkipsAGroupHasTheRest, (the exit code)",
    192: "TestAnExportIsReadAsPeopleSaveIt, TestTheErrorOfALineNamesTheFieldAndTheCause",
    193: "TestAPlanIsAppliedOnlyToTheDiskAsItWasSurveyed, (a survey; a run without --yes)",
    194: "TestARecoveryKeepsMarkersThough, TestARecoveryGivesEveryGroupTheSealsOfAny, TestARecoveryKeepsASlotRetired",
    195: "TestTheRecordedDataOfEveryReleaseIsRecoveredWhole",
    196: "TestAnExportCarriesEveryWinToAnotherCluster, (with seal --all first)",
    197: "TestARunThatASealOvertakes, TestOnceRunsNothingUnderASeal",
    198: "TestEachCallWithoutADeadlineGetsTheWholeDefaultTimeout, TestALargeBatchEndsSoonInAnOutage, TestABatchGoesOnWhileCallsAreAnswered, (the figures themselves)",
    199: "TestAWebProxyInTheEnvironmentIsSentNothing",
    200: "TestTheProxyHidesAFrozenNodeAndRefusesWithoutAMajority, (a refused credential)",
    201: "TestEveryAnswerNamesItsCluster, TestTheProxyNamesItsCluster, TestAShedRequestIsToldWhenToComeBack",
    202: "TestEveryAnswerNamesItsCluster, TestTheProxyNamesItsCluster, TestTheProxyRefusesARequestThatMeansAnotherIdentity",
    203: "TestBlanksAroundAKeyAreNoPartOfIt",
    204: "TestABatchLendsItsKeyToTheProposalsThatHaveNone",
    205: "TestEveryWayInTellsSealedFromRetired, (the other codes)",
    206: "winner, (at)",
    207: "TestANodeServesEvenIfItsDiskAnswersNothingAtAll, TestHAProxyServesTheSoundGroups",
    208: "TestAWinnersRetryIsNotToldThatItLostAfterTLS, TestAKeyThatMayBeAnIdentitysIsNotToldThatItLost",
    209: "TestACredentialKeepsItsClientFromAnotherCluster, TestEveryRouteTurnsAwayEveryKindOfStranger, (the peer port)",
    210: "TestAContainerThatKeepsItsDataMustKeep, (a real container)",
    211: "TestTheChartRefusesAClusterFileThatWouldDoHarm, (on Kubernetes itself)",
    212: names("no gaps", "keeps the number", "never stale", "follows all") + ", TestNoScheduleBreaksAPromiseOfAChain",
    213: names("a key has one number", "after a number") + ", TestAChainIsAppendedToReadFollowedAndTrimmed",
    214: "TestAChainAndOnceKeepTheirPromisesThrough, TestAChainIsAppendedToReadFollowedAndTrimmed, (seals)",
    215: names("after a restore, chains") + ", TestAChainSurvivesABackup, TestAnImportExtendsAChainOnlyIf",
    216: names("no term has two", "each term is higher") + ", TestNoTermThatARestoreOrAnImport, TestNoTermThatARecovery",
    217: names("while a lease runs") + ", TestAHolderKeepsItsTermUntilItIsCutOff, TestAHolderThatWasPaused",
    218: "TestAnElectionKeepsToRights, TestASealedElectionGetsNoMoreTerms",
    219: names("no name has two holders", "loses only", "a loser holds no", "none of its names is free") + ", TestNoScheduleBreaksAPromiseOfAClaim, TestAClaimTakesAllItsNamesOrNone",
    220: names("a retry gets the same") + ", TestADeadClaimantBlocksNobody, Known:ADeadClaimWhoseLastName",
    221: "names-seals, TestAClaimKeepsToRights, TestASealOfEverythingKeepsAHolder, Known:AListingLacksAHolder, Known:ASealedNameOfAFailedClaim",
    222: names("after a restore, claims") + ", TestClaimsSurviveABackup, Known:ALoserWhoseRivalAnImportLacks",
    223: names("once in HTTP"),
    224: "TestAClaimWhoseAnswerIsLostIsWithdrawn, TestAReleaseStopsALateClaim, TestACallerThatLeavesDuringItsClaim",
    225: names("the middleware") + ", TestTheMiddlewareRunsAHandlerOnce",
    226: "TestTheMiddleware",
    227: "names-faults.all:backup, names-faults.all:restored from a backup, TestTablesAreRestoredIntoAnyNumber, TestAnInterruptedRestoreGoesOnOnly, TestDamageToATableIsFound",
    228: "names-faults.all:backup, names-faults.all:after a restore, TestAClusterIsRestoredFromABucket, (the service of any other provider)",
    229: "TestAnEncryptedBackupIsResumed, TestOnlyARecipientReads",
    230: "names-upgrade.all:upgrade, names-upgrade.all:0.3.0, names-upgrade.all:backup, names-upgrade.all:same value, names-upgrade.all:one proposal wins, names-upgrade.all:read back",
    231: "TestAMoveUnderLoadDecidesNoPaymentTwice",
    232: "TestFiftyNodesRegroupAfterHeals",
    233: "TestAResumeThatTheHypervisorCounts, (a real hypervisor)",
    234: "packages-placed:same value, packages-placed:majority up, TestCallsGoToTheNodesThatHold, TestAWrongPlacementCostsNoAnswer",
}


def checks(row):
    return re.findall(r"\(.*?\)|[^,\s][^,]*", ROWS[row])


def prefix(check):
    return check.replace("Known:", "TestKnownIssue")


@functools.cache
def all_tests():
    found = subprocess.run(["git", "grep", "-oE", r"^func Test\w+", "--", "*_test.go"], cwd=ROOT, text=True, stdout=subprocess.PIPE, check=True).stdout
    # Of two tests of one name, that with real processes counts.
    return {name: package for package, name in sorted(re.findall(r"^(.*)/[^/]+:func (\w+)$", found, re.M), key=lambda test: test[0].startswith(("test", "sdk")))}


def tests():
    """Returns the package of each test that a row names."""
    prefixes = tuple(prefix(check) for row in ROWS for check in checks(row) if check.startswith(("Test", "Known:")))
    return {name: package for name, package in all_tests().items() if name.startswith(prefixes)}


def result(row, counts):
    """Returns a row's result and the reasons for it, given what each scene counted for each promise."""
    broken, known, doubtful, missing, beyond, kept = [], [], [], [], [], False
    for check in checks(row):
        if check.startswith("("):
            (broken if check.startswith("(given up") else beyond).append(check[1:-1])
            continue
        scene, _, words = check.partition(":")
        if check.startswith(("Test", "Known:")):
            parts = {name: [counts[s][name] for s in counts if name in counts[s]] for name in all_tests() if name.startswith(prefix(check))}
            if check.startswith("Known:"):
                broken += [f"`{name}`" for name, found in parts.items() if any(c["broken"] for c in found)]
                known += [f"`{name}`" for name, found in parts.items() if not any(c["broken"] for c in found)]
                continue
        elif check in JUDGED:
            parts = {check: [found[JUDGED[check]] for found in counts.values() if JUDGED[check] in found]}
        else:
            parts = {scene: [c for promise, c in counts.get(scene, {}).items() if words in promise]}
        for name, found in (parts or {check: []}).items():
            if breaches := sum(c["broken"] - c["in_doubt"] for c in found):
                broken.append(f"`{name}` {breaches:,} of {sum(c['tested'] for c in found):,}")
            elif breaches := sum(c["in_doubt"] for c in found):
                doubtful.append(f"`{name}` has {breaches:,} breaches beside a stall of the recorder")
            elif any(c["tested"] for c in found):
                kept = True
            else:
                missing.append(f"`{name}`")
    if broken:
        return "broken", ", ".join(broken)
    if known:
        return "open", "not shown by this run: " + ", ".join(known)
    if doubtful:
        return "unsure", ", ".join(doubtful)
    if tests_left := {name for name in missing if name.startswith("`Test")}:
        beyond.insert(0, f"{len(tests_left)} test{'s' * (len(tests_left) > 1)}")
    beyond = sorted(set(missing) - tests_left) + beyond
    if not kept:
        return "unchecked", "not run: " * bool(missing) + ", ".join(beyond)
    return ("kept in part", "not checked: " + ", ".join(beyond)) if beyond else ("kept", "")


def write(results, commit):
    """Puts the results in the last column of promises.md."""
    path = ROOT / "audit/promises.md"

    def cell(match):
        word, why = results[int(match[2])]
        why = re.sub(r"`TestKnownIssue\w+`(, `TestKnownIssue\w+`)*", lambda names: "known issues" if names[1] else "a known issue", why)  # they go when it is mended
        return f"{match[1]}| {({'broken': '**broken**', 'open': '*open*'}.get(word, word))}{'; ' * bool(why)}{why} |"

    text = re.sub(r"^(\| P(\d+) \|.*)\|[^|]*\|$", cell, path.read_text(), flags=re.M)
    path.write_text(re.sub(r"(at|both runs, up to) `\w+` \|$", f"at `{commit}` |", text, flags=re.M))
