//go:build slow

package stories

import (
	"path"
	"reflect"
	"runtime"
	"testing"
)

// These stories are harder when a dropped record shares its offset with a committed one, as it
// does in the data of a cluster that has been upgraded. newStory goes by this test's name.
func TestWithoutSkips(t *testing.T) {
	t.Parallel()
	for _, story := range []func(*testing.T){
		TestACheckpointOfAForgottenEpochMakesNoDroppedRecordSure,
		TestAConditionTakesNoUnsureEventForTheOneThatItNames,
		TestAHeadWhoseEventWasDroppedIsForgotten,
		TestAListingLeavesOutAStreamWhoseOnlyEventWasDropped,
		TestAReadMeetsALossInPlaceOfUnsureRecords,
		TestARebuildAcknowledgesNoRepeatOfAnUnsureWrite,
		TestARebuildGivesNoFencingTokenTwice,
		TestARebuildKeepsWhatAForgottenCloseDroppedAndTellsItsReaders,
		TestARevisionTakesNoUnsureValueForTheOneThatItNames,
		TestAWatcherGetsAResyncInPlaceOfUnsureRecords,
		TestOfTwoRivalRecoveriesOnlyOneEndCounts,
		TestOldMessagesChangeNothing,
		TestRecordsPastAClosedEndCostNoNewerHistory,
		TestRecordsPastAForgottenEndCostNoNewerHistory,
		TestRecordsPastTheEndAreNeverRead,
	} {
		name := runtime.FuncForPC(reflect.ValueOf(story).Pointer()).Name()
		t.Run(path.Ext(name)[1:], story)
	}
}
