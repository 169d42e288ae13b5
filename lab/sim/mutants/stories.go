package mutants

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// Stories names a story for each mutant that random seeds catch seldom or never. Any
// change of the protocol's timing plays every seed differently, and might lose the few
// that reach such a rule. A story goes there on purpose.
var Stories = map[string]Test{
	"18r": story("TestAnotherNamespacesRetentionCausesNoResyncUnlessItTookAnEvent"),
	"11t": story("TestEachNamespaceIsKeptForItsOwnRetention"),
	"N1t": story("TestATrimOutlastsEveryCheckpointAndTheDefaultRetention"),
	"N2r": story("TestAFullNamespaceTakesNoMoreAtARestart"),
	"11u": story("TestAConditionalAppendIsExactAfterItsStreamHasAgedOut"),
	"3m":  story("TestAKeyedAttemptThatIsHeldUpForLongerThanItsKeyIsNoSecondCopy"),
	"3p":  story("TestAWriteThatOnlyItsHedgeCarriesIsNotCalledRefused"),
	"3q":  story("TestAHedgeDoesNotPassAnEarlierWriteWhoseHedgeWasRefused"),
	"4c":  story("TestASharedTailOfAClosedEpochChangesNothing"),
	"17h": story("TestAPagedSnapshotIsOneStateHoweverLongItTakes"),
	"18h": story("TestAPagedSnapshotIsOneStateHoweverLongItTakes"),
	"18i": story("TestAPagedSnapshotIsOneStateHoweverLongItTakes"),
	"18t": story("TestAWatchThatHasMissedMoreThanItsStandbySendsSubscribesAgain"),
	"18u": story("TestAWatchThatHasMissedMoreThanItsStandbySendsSubscribesAgain"),
	"18v": story("TestAWatchGoesOnAtTheSuccessor"),
	"18j": story("TestALargeListMayComeToAHedge"),
	"D5a": story("TestATimerWhoseCancellationWasLostWaitsForTheOperator"),
	"D5b": story("TestATimerWhoseCancellationWasLostWaitsForTheOperator"),
	"25a": story("TestAnUnsureTrimOrDeletionRemovesNothing"),
	"25b": story("TestStateFromBeforeALossIsRefusedUntilItIsConfirmed"),
	"25c": story("TestNoLockIsGrantedAfterALossUntilItsTTLIsStated"),
	"25d": story("TestNoPlaceInAQueueIsRenewedAfterALoss"),
	"25g": story("TestATrimThatTheSurvivorsCheckpointHasObeyedIsNotCalledUnsure"),
	"25e": story("TestAStateThatLaterSkipsAConfirmedLossIsInDoubtAgain"),
	"25f": story("TestAGroupInDoubtHasNoMembers"),
	"G2b": story("TestAStreamWaitsUntilItsEventsParkingIsCommitted"),
	"G3b": story("TestANewcomerWaitsForWhatAnEarlierWriterGaveOut"),
	"G3d": story("TestAMemberThatWakesAfterItsLeaseBeginsNoMoreEvents"),
	"G3e": story("TestANewcomerWaitsForWhatAnEarlierWriterGaveOut"),
	"G3f": story("TestANewWriterLendsNoStreamThatItsOwnerMayHaveInHand"),
	"G3g": story("TestALoanOutlivesItsWriterAndEndsWhenItsStreamIsIdle"),
	"G3i": story("TestAStreamIsGivenOutOnlyOnceItsMembersEndOrResumptionIsCommitted"),
	"G3j": story("TestAStreamIsGivenOutOnlyOnceItsMembersEndOrResumptionIsCommitted"),
	"G3k": story("TestAJoinBesideAFailoverWaitsForNoLongTask"),
	"G3l": story("TestAResumedMemberKeepsItsTasksAndRepeatsNothing"),
	"G6":  story("TestAHandlersDelayOutlivesItsWriter"),
	"G3s": story("TestGroupsWhoseMembersHandleNothingShareABoundAndSkipNothing"),
	"G7":  story("TestARedeployRepeatsNoTaskAndHoldsUpNoOther"),
	"G9":  story("TestNoTaskWaitsBesideAFreeSlot"),
	"G4":  story("TestAMemberThatWasFrozenAndReplacedMovesNoProgress"),
	"A4g": story("TestAnAcceptedLossKeepsTheSnapshotOfTheLostState"),
	"A4h": story("TestAClaimFreesNothingWhileAShardMayYetLoseItsState"),
	"A4i": story("TestACloneThatUploadsInStepWithItsOriginalFindsIt"),
	"A1a": story("TestNodesWithADirectoryEachEvictNothing"),
	"A1b": story("TestNodesWithADirectoryEachEvictNothing"),
	"A1c": story("TestANodeThatSeesAnotherBucketNeitherStopsNorEmptiesTheArchive"),
	"A1d": story("TestANodeWithANewDiskDoesNotAcceptItsOwnUpload"),
	"A2b": story("TestNothingIsEvictedUnlessEveryNodeIsToldTo"),
	"A2c": story("TestRecordsThatEveryDiskHasLostAreRepairedFromTheArchive"),
	"A2d": story("TestNothingIsEvictedThatTheBucketHasLost"),
	"A3b": story("TestARecoveryFromAStaleMapKeepsTheArchive"),
	"A4a": story("TestNothingThatACopyDoesHarmsTheOriginalsArchive"),
	"A4b": story("TestNothingThatACopyDoesHarmsTheOriginalsArchive"),
	"A4c": story("TestAnOriginalThatHasFoundACopyDeletesNothingThatTheyShare"),
	"A4d": story("TestAnOriginalThatHasFoundACopyDeletesNothingThatTheyShare"),
	"A4e": story("TestAClaimOnACopyDeletesNothingThatTheOriginalNeeds"),
	"A4f": story("TestAClaimAfterARecoveryKeepsWhatTheLostNodesArchived"),
	"A3c": story("TestAnOldPackIsKeptIfWhatReplacedItIsDamaged"),
	"A2f": story("TestEvictionWaitsForAMemberThatMayHaveWhatTheArchiveLacks"),
	"A3d": story("TestWhatAClaimedCopyDeletesIsUndoneIfItIsStoppedInTime"),
	"A3e": story("TestARunningOriginalTakesBackWhatItsCloneDeletes"),
	"A2h": story("TestTheArchiveIsCheckedAgainOnceItIsMended"),
	"A2i": story("TestTheArchiveIsCheckedAgainForADiskThatIsPutBackLate"),
	"A6a": story("TestWritesResumeOnlyOnceTheFinalMarkersAreVoid"),
	"A6b": story("TestNoFinalMarkerIsUploadedUntilEveryMemberHasSavedTheStop"),
	"A6c": story("TestNoFinalMarkerOutlivesAWriteThroughFaults"),
	"A6d": story("TestANodeWithABucketOfItsOwnCannotResumeWrites"),
	"A6e": story("TestAResumeVoidsMarkersOfWhichARecoveredClusterKnowsNothing"),
	"A6f": story("TestAFinalMarkerCountsOnlyInItsOwnEra"),
	"A2g": story("TestEvictionWaitsForAMemberThatMayHaveWhatTheArchiveLacks"),
	"A2e": story("TestNothingIsEvictedToADirectoryThatOnlySomeNodesSee"),
	"A5a": story("TestMendingTakesNoPackOfACopy"),
	"A5b": story("TestARestoreAsksWhichCopyIsWanted"),
	"A5c": story("TestARestoreAsksWhichCopyIsWanted"),
	"20i": story("TestAWriteThatTheGoClientGaveUpDoesNotUndoALaterOne"),
	"6c":  story("TestOneCheckpointIsEnoughToReadForgottenEpochs"),
	"6d":  story("TestAWriterWhoseLastRecordIsNotCommittedDoesNotHandOver"),
	"6e":  story("TestARecoveryFindsAHandoverThatEveryNodeHasForgotten"),
	"6f":  story("TestARecoveryFindsAHandoverThatEveryNodeHasForgotten"),
	"6g":  story("TestARecoveryFindsAHandoverThatEveryNodeHasForgotten"),
	"6h":  story("TestARecoveryThatRacesAHandoverIsToldOfIt"),
	"6i":  story("TestAWriterHandsOverOnlyOnceAFollowerHasConfirmedTheRevocation"),
	"6j":  story("TestAWriterWhoseFollowersHaveTheWitnessWaitsForOne"),
	"6k":  story("TestARecoveryFindsATakeoverThatEveryNodeHasForgotten"),
	"6l":  story("TestAFollowerThatHasAnsweredASealAcceptsNothing"),
	"6m":  story("TestATakeoverKeepsWhatOnlyOneFollowerHas"),
	"6n":  story("TestATakeoverWaitsForBothAcceptancesToBeSynced"),
	"6p":  story("TestFollowersDoNotTakeOverOnceTheWriterHasTheWitness"),
	"6q":  story("TestAFollowerRefusesAGrantThatHasBeenReplaced"),
	"6o":  story("TestARecoveryFindsATakeoverThatEveryNodeHasForgotten"),
	"8d":  story("TestAFarewellIsGoodForOneBootOnly"),
	"8e":  story("TestAFarewellIsGoodForOneBootOnly"),
	"8f":  story("TestAFarewellKeepsAnOldDiskFromElectingAStaleKeeper"),
	"8g":  story("TestAFarewellHasOneKeeper"),
	"8h":  story("TestARolledBackVoterOutlivesADemotedOneThatLeads"),
	"8i":  story("TestAFenceCountsOnlyOnceItIsSynced"),
	"8j":  story("TestARolledBackVoterOutlivesADemotedOneThatStands"),
	"8k":  story("TestARolledBackVoterHearsFromOneThatMayHaveBeenPromoted"),
	"8l":  story("TestARepeatedPreVoteCountsForOneTermOnly"),
	"8m":  story("TestALateAnswerToTheFirstRoundHidesNoCommit"),
	"8n":  story("TestTheSpareDoesNotHelpToCommitADemotionEarly"),
	"9c":  story("TestInitIsRefusedIfAnyFounderKnowsOfACluster"),
	"8o":  story("TestAVoterThatRanElsewhereIsNotProvedByItsOldMachine"),
	"8p":  story("TestAVoterThatIsKilledAfterItsFarewellHasNoProof"),
	"8q":  story("TestAnOldDiskGetsNoProofBeforeItHasCaughtUp"),
	"8r":  story("TestAReplicaThatRanElsewhereIsNotProvedByItsOldMachine"),
	"9b":  story("TestALateCopyOfInitFoundsNothing"),
	"11d": story("TestAStandInAtItsLimitDropsItsCopyAndNotTheHomes"),
	"11e": story("TestAStandInFarBelowItsLimitKeepsItsCopy"),
	"11f": story("TestAReleaseIsTakenBackIfAHomeLosesTheRecords"),
	"N1c": story("TestAQuotaCountsWhatWasThereAndGivesBackWhatGoes"),
	"N1d": story("TestShorteningARetentionChangesNothingUnlessItIsConfirmed"),
	"N1e": story("TestAQuotaTrimsNothingForBytesThatHaveLeftItsNamespace"),
	"N1f": story("TestAFollowerWithAnOldMapDoesNotShowADeletedStreamAgain"),
	"N1g": story("TestAQuotaGoesOnTrimmingAfterItsFloorHasDividedAPack"),
	"N1h": story("TestAQuotaTrimsNothingThatFitsAndOtherwiseAboutASixteenth"),
	"N3a": story("TestANewWriterCallsOffAQuotasPendingTrim"),
	"N3b": story("TestALateQuotaTrimDoesNothingAfterADeletion"),
	"N3d": story("TestAQuotaDoesNotCountAStreamWhoseDeletionIsUnderWay"),
	"N3c": story("TestRemovalsAndAQuotasTrimsDoNotStarveEachOther"),
	"N2a": story("TestAQuotaHoldsThroughFailoversAndRestartsAndHarmsNobodyElse"),
	"N2b": story("TestARateIsSharedByTheWritersThatWantIt"),

	"R1":   story("TestANewWatchIsNotGivenRemovedEventsFromASharedPage"),
	"R2":   story("TestAWatchGetsNoEventThatItsResyncHasCovered"),
	"R3":   story("TestASlowReadOfAQuietStreamIsNotToldThatEventsAreGone"),
	"R4":   story("TestAGroupIsToldOfAGapThatLiesBeforeAnEarlierOne"),
	"R5":   story("TestHeadsOutlastThreeFullDisks"),
	"R6":   story("TestStaleSettingsDropNoEventUntilTheRecoveryIsConfirmed"),
	"R7":   story("TestAResyncDoesNotCoverADeletionThatExpiresLater"),
	"R8":   story("TestTheEndedTimersOfAStreamGoWithItsEvents"),
	"R9":   story("TestTheEndedTimersOfAStreamGoWithItsEvents"),
	"R10":  story("TestADeletionErasesATimerAtAFormerStandIn"),
	"R11":  story("TestAFormerStandInKeepsItsCheckpointUntilAPeerShowsANewer"),
	"11g":  story("TestOneTenantsFloodDoesNotEraseAnothersHistory"),
	"11h":  story("TestTheLimitIsARingOnlyOnRequestAndWithOneNamespace"),
	"11i":  story("TestReplacingEveryDiskByTheProbeLosesNothing"),
	"11k":  story("TestAPackWithRecordsPastAClosedEndIsNotCopied"),
	"3x":   story("TestAHeadWhoseEventWasDroppedIsForgotten"),
	"3y":   story("TestAFollowerThatSkipsToACheckpointForgetsItsHeads"),
	"3z":   story("TestANewWriterHasTheHeadsOfItsActiveStreams"),
	"11j":  story("TestRecordsThatNoDiskCanReadForNowAreNotLost"),
	"12a":  story("TestADeposedWriterAcknowledgesNoRenewal"),
	"13a":  story("TestALeaseWhoseExpiryIsOnItsWayIsNotRenewed"),
	"13b":  story("TestALeaseWhoseMarkIsOnItsWayIsRenewedOnlyByARevival"),
	"13c":  story("TestARenewalIsNotAcknowledgedUntilItsRevivalIsCommitted"),
	"13f":  story("TestAnUpdateIsNoRenewal"),
	"14c":  story("TestADeadLeaseGoesOnTimeThoughAStoppingWritersTimersAreLost"),
	"14d":  story("TestTimersThatWereLongOnTheirWayHideNoDeadLease"),
	"14e":  story("TestLateMessagesFromANodeThatSharesNoShardCostNoLease"),
	"14f":  story("TestLateMessagesHideNoMinority"),
	"15a":  story("TestEvenALeaseThatIsNearlyOutSurvivesADoubt"),
	"15b":  story("TestEvenALeaseThatIsNearlyOutSurvivesADoubt"),
	"15c":  story("TestAWriterThatIsBehindOnItsClientsEvictsNobody"),
	"15d":  story("TestALeaseDoesNotExpireWithItsRenewalUnread"),
	"15e":  story("TestEvenOneClientThatIsCutOffWithANodeKeepsItsLeases"),
	"15f":  story("TestLookUpsWarnOfTheDeadWhileDisksAreStuck"),
	"15g":  story("TestAHolderThatIsCutOffWithANodeLeavesTheListAndComesBack"),
	"15h":  story("TestALingeringLeaseIsMarkedAtItsTTLAndExpiresItsLingerLater"),
	"19a":  story("TestAForwardedWatchEndsInsteadOfSkippingWhatWasLost"),
	"19b":  story("TestAForwardedRequestIsNotServedAgainWhenItsEnvelopesAreRepeated"),
	"19c":  story("TestAForwarderThatLosesItsLinkAnswersUnknown"),
	"19d":  story("TestAProgressMarkIsAsStaleAsItsWayWasLong"),
	"19e":  story("TestAForwarderThatWasLongFrozenPassesOnNoKeyedWriteThatHadWaited"),
	"20l":  story("TestALateWriteDestroysNothingThatCameAfterItsCall"),
	"20m":  story("TestALateWriteDestroysNothingThatCameAfterItsCall"),
	"20n":  story("TestALateDeletionIsTurnedAwayByAWriterThatHasBeenAway"),
	"20o":  story("TestALateWriteDestroysNothingThatCameAfterItsCall"),
	"21e":  story("TestTheRepeatOfARefusedAppendRaisesNoFence"),
	"22a":  story("TestNoNodeAcceptsATokenOnceItsRevocationIsEnforcedUnderAnyCuts"),
	"22b":  story("TestARevocationWaitsOutTheLeaseOfReplicasThatAreCutOff"),
	"22c":  story("TestARevocationIsNotEnforcedWhileMostMembersMissIt"),
	"22d":  story("TestARevocationWaitsOutTheLeaseOfReplicasThatAreCutOff"),
	"22e":  story("TestAVoterOnAnOldDiskRenewsNoLease"),
	"22g":  story("TestMembersThatAreCutOffWhileTheClusterGrowsMissNoRevocation"),
	"22f":  story("TestARevocationWaitsOutTheLeaseOfReplicasThatAreCutOff"),
	"22h":  story("TestANodeWithAnOldMapEnforcesNoRevocation"),
	"22i":  story("TestMembersThatAreCutOffJustAfterTheFirstTokenMissNoRevocation"),
	"22j":  story("TestMembersThatAreCutOffWithARemovedNodeMissNoRevocation"),
	"22k":  story("TestARevocationWaitsOutTheLeaseOfARemovedNode"),
	"22n":  story("TestRemovedNodesThatWereMostOfTheClusterMissNoRevocation"),
	"22o":  story("TestARevocationNamesTheMemberThatItWaitsForAndThenTheRemovedNodes"),
	"22m":  story("TestALastingTokenGoesOnWhenItsMakerExpires"),
	"22l":  story("TestARevocationCountsANodeThatWasReplacedWhileOthersAreCutOff"),
	"23a":  story("TestACopyOfALoneSurvivorsDiskGoesOnWithNothingByItself"),
	"23b":  story("TestASurvivorOnADiskFromBeforeTheRecoveryFollowsItAndIsChecked"),
	"23c":  story("TestACursorFromASiblingHistoryGetsOneResyncWhateverTheClock"),
	"23d":  story("TestNodesThatWereGivenUpWhileTheyRanStopOnceTheyHearOfIt"),
	"23e":  story("TestARecoveryBesideASoundStoreNeverPassesForIt"),
	"23f":  story("TestNodesWithAQuorumNeverFollowARecovery"),
	"23g":  story("TestOldMachinesThatStartBesideAMovedClusterStop"),
	"23vk": story("TestTheTailOfADeposedWriterThatRestartedTakesNoLostOffset"),
	"23vb": story("TestADeposedWriterHasStoredNothingAtTheNextEpochsOffsets"),
	"23vf": story("TestAForgottenTakeoverResyncsItsCursorsThoughTheTailWasCopied"),
	"23vp": story("TestAForgottenTakeoverOfAPlannedEpochResyncsItsCursors"),
	"23vs": story("TestAMistakenVouchBesideADeposedWriterLeaps"),
	"23vc": story("TestAMistakenVouchLeapsThoughTheCandidateWinsAtItsOwnSync"),
	"23vd": story("TestSnapshotsOfAllDisksGiveNoPositionTwice"),
	"23vl": story("TestStartsOnOneSnapshotGiveRisingTokensThoughOffsetsAreAheadOfTheClock"),
	"23vt": story("TestAWriteThatADeposedWriterNumberedBeforeAMistakenVouchGetsANewOffset"),
	"23v":  story("TestAMistakenVouchForReplicasAloneGivesNoOffsetTwice"),
	"23w":  story("TestDisksOfAMovedClustersParentBringNothingOfTheirOwn"),
	"24a":  story("TestACopyThatTakesANodesPlaceNeverVotesBesideIt"),
	"24b":  story("TestNodesMoveTogetherOnlyOnceEveryVoterHasAnswered"),
	"24c":  story("TestACopyOfARunningNodeStopsAndDisturbsNobody"),
}

// storySeeds is how many timings of a story a mutant must survive. A race
// that a story sets up doesn't end in a wrong answer under each of them.
const storySeeds = 30

var firstPanic = regexp.MustCompile(`(?m)^(panic: .*)`)

// Tell plays a story with the mutant's edits in the module at root, keeping its files in dir.
// It returns the first seed with which the story fails only because of them, and how it fails.
func (m Mutant) Tell(story Test, root, dir string) (seed int, failure string, err error) {
	mutated, err := m.toolchain(root, dir)
	if err != nil {
		return 0, "", err
	}
	for seed := range storySeeds {
		seedFlag := fmt.Sprint("-seed=", seed)
		broken, err := story.run(mutated, seedFlag)
		if err == nil {
			continue
		}
		if !strings.Contains(broken, "--- FAIL") {
			return 0, "", fmt.Errorf("the story doesn't run:\n%s", broken)
		}
		if sound, err := story.run(toolchain{root: root}, seedFlag); err != nil {
			return 0, "", fmt.Errorf("the story fails without the mutant too:\n%s", sound)
		}
		for _, pattern := range []*regexp.Regexp{firstComplaint, firstPanic} {
			if match := pattern.FindStringSubmatch(broken); match != nil {
				return seed, match[1], nil
			}
		}
		return seed, "", nil
	}
	return 0, "", errors.New("the story passes with the mutant")
}
