#!/usr/bin/env bash
# Prints a pattern for the tests that a late process can fail: they hold leases of a few
# seconds, or bound a wait. CI runs them apart from the others, on cores of their own.
set -euo pipefail
cd "$(dirname "$0")/.."

tests=(
  TestABusyCommandIsStoppedBeforeItsLockIsFree
  TestACommandsChildrenStopWithItsConsumer
  TestADeadHoldersLockPassesOnThoughStrangersKeepHandshakesWaiting
  TestALingeringInstanceOutlastsAFreezeAndThenExpires
  TestALockOutlastsItsCommandWhenItsSupervisorIsStarved
  TestALockOutlastsItsCommandWhenTheWholeJobIsSignalled
  TestALocksContextEndsWhenNoNodeAnswers
  TestALockThatHasLapsedExpires
  TestAMemberIsSentAwayFromANodeThatCannotRenewItsLease
  TestANodeStopsOnTimeBesideAHalfOpenGRPCCaller
  TestANodeStopsOnTimeWhileItServesABackup
  TestAStoppedMembersCommandEndsWithItsLease
  TestOneTenantCannotHoldAnothersExpiry
  TestRegisterKeepsItsServiceRunningUntilItCanRegisterAgain
  TestRegisterRunsOneCommandAtATime
  TestRegisterStopsItsCommandWhenItCannotRenew
  TestWatchersThatStopReadingHoldUpNoReadOfTheirToken
)
for name in "${tests[@]}"; do
  grep -qs "^func $name(" test/*_test.go internal/server/*_test.go || { echo "test/timed.sh: there is no $name" >&2 && exit 1; }
done
(IFS='|' && echo "^(${tests[*]})\$")
