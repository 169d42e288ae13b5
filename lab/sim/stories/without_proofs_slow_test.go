//go:build slow

package stories

import (
	"path"
	"reflect"
	"runtime"
	"testing"
)

// These stories kill a node, which then proves its disk and skips the restart check. A node on a machine that
// keeps no note can't, so they are told again without proofs. newStory knows them by this test's name.
func TestWithoutProofs(t *testing.T) {
	t.Parallel()
	for _, story := range []func(*testing.T){
		TestACrashWhileCheckpointingKeepsStateAndPositionTogether,
		TestADeadBootIsNotTakenForASuspectedFollower,
		TestADepartureJustAfterTheLastFaultEarnsItsProbation,
		TestAFormerStandInTrimsRecordsOfForgottenEpochs,
		TestAHolderWhoseLastDetourHadJustRestartedKeepsItsLease,
		TestAKilledWriterIsReplacedWithoutWaitingForTicks,
		TestALeaderThatRemembersARolledBackVoterIsReplaced,
		TestALongProbationDoesNotKeepAStandInBeyondItsLimit,
		TestANewWriterStopsWarningOnceItHasHeardEveryLease,
		TestARebuildAfterRandomFaultsHidesNoLoss,
		TestAReleaseIsTakenBackIfAHomeLosesTheRecords,
		TestARestartedSurvivorRebuildsFromItsNewestMap,
		TestARetryAfterTrimmingAndRestartGetsTheFirstPosition,
		TestASecondVoterMayCrashAFewSecondsAfterTheFirst,
		TestAStandInAtItsLimitDropsItsCopyAndNotTheHomes,
		TestAStandInFarBelowItsLimitKeepsItsCopy,
		TestAStandInHoldsTheThirdCopyForAsLongAsAProbationLasts,
		TestAStandInThatHasRestartedDoesNotActOnOldAnswers,
		TestAStandInThatWasPausedDoesNotActOnOldAnswers,
		TestAVoterDoesNotWaitOutATermInWhichNobodyStands,
		TestAWriterCannotReviveAnEpochThatTheMapHasForgotten,
		TestAWriterThatFindsACheckpointWhichWasGivenUpDoesNotServeFromIt,
		TestAWriterThatIsRemovedWhileCutOffAddsNothing,
		TestAWriterThatStaysKeepsWaitingForTheLastOnesTimers,
		TestAnOldIncarnationCannotTouchANewOne,
		TestAnotherClusterAtTheRetiredFoundersAddressesStopsNoMember,
		TestBrokenConnectionsRepeatNothing,
		TestHeartbeatsOfDeadBootsChangeNoEpoch,
		TestLookUpsWarnOfTheDeadWhileWritersKeepCrashing,
		TestNodesAreKilledOverAndOver,
		TestNodesThatHaveJustStartedArePatient,
		TestQuickFailoversThroughEmptyEpochsLoseNothing,
		TestTheEpochStoreIsNotRebuiltForWantOfALeader,
		TestTheLimitOnRetainedBytesShortensRetention,
		TestTwoDrainedVotersCanBeRemovedAfterTheOthersRestart,
		TestVotersStandOneAfterAnother,
		TestWritersThatStayDeadUntilTheirEmptyEpochsCloseLoseNothing,
	} {
		name := runtime.FuncForPC(reflect.ValueOf(story).Pointer()).Name()
		t.Run(path.Ext(name)[1:], story)
	}
}
