package timing

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// Two more tests relate these durations to others: TestTheDurationsFitTheNodes in
// package clientcore, and TestAnIdlePollerDoesNotLookOverloaded in package poller.
func TestTheDurationsFitTogether(t *testing.T) {
	// promisedExpiry is how long docs/guarantees.md lets a silent lease outlive its TTL without a warning.
	const promisedExpiry = 2 * time.Second
	// promisedReadiness is how long after a crash docs/guarantees.md lets a second one stop shards.
	const promisedReadiness = time.Second
	// promisedReplacement is how long docs/runbooks.md lets a follower go without taking records.
	const promisedReplacement = 30 * time.Second

	for _, r := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{NewsTick, Tick, "news from the detector would be acted on no sooner than a timer"},
		{Tick, LongestTick, "an ordinary tick would count as a pause"},
		{Tick, GapMargin, "a node that wakes from a pause would find a gap in every stream"},
		{LongestTick, Suspicion, "a node that wakes from a pause would suspect all the others"},
		{Suspicion, SlowAfter, "a dead node would be called slow before it is called silent"},
		{SlowAfter, ShortestProbation, "a node that is still slow could get its shards back before that shows"},
		{ShortestProbation, Probation, "a node that is needed would wait for longer than one that isn't"},
		{StuckAfter, Probation, "a node could finish its probation during one stuck sync"},
		{BusyWait, OverloadWait, "a node could be overloaded, and still be given more"},
		{2 * LoadReport, ShortestLoadWindow, "a writer's load would be judged by a single report"},

		{GatherCloses, RecoveryRetry, "a close that waits for others would be queued twice"},
		{RecoveryRetry + GatherCloses + Tick, Stagger, "one lost message would make a second replica compete with a recovery"},
		{RecoveryRetry + GatherCloses + Tick, FinishAfter, "one lost message would make a sealed follower take over from a healthy writer"},
		{2 * Stagger, DeadAfter, "followers would be replaced while shards still wait for a writer"},
		{DeadAfter, ReplaceAfter, "a dead follower would outstay one whose link is broken"},
		{DeadAfter + LeaderDutyGap + LongestDrain, promisedReadiness, "a second failure would stop shards for longer than promised"},
		{FinishAfter + 2*Stagger, FinishForWriterAfter, "a sealed follower would compete with its sealed writer"},
		{ReplaceAfter, LatestReplacement, "a busy cluster would replace a follower sooner than an idle one"},
		{max(LatestReplacement, ReseatGap) + 2*MovesTake, promisedReplacement, "a shard would be short of a replica for longer than promised"},
		{FetchTimeout, CopyTimeout, "a recovery would start again before a copy could try a second source"},
		{Sweep, MovesTake, "moves would be spread over no sweeps"},
		{api.ProgressInterval, HandoverAfter, "a follower would become the writer before every client had heard of it"},
		{GatherRoutes, OthersPushAfter, "a client's second informant would push routes before its first does"},
		{CampaignRetry + 2*CampaignStagger, LongestParking, "parked requests would be turned away during one election"},

		{2 * Sweep, LongestGap, "a healthy writer would doubt itself, and its leases would never run down"},
		{2 * ProbeRides, Sweep, "a probe that rides with records would be answered only after the next sweep's"},
		{ApplyDelay, GapMargin, "a follower would still have records to apply when it suspects its writer"},
		{ReadIndexGap, Sweep, "a writer would skip the probes of some sweeps"},
		{LongestGap, ReadIndexTimeout, "renewals would fail for want of a quorum while their leases still ran down"},
		{TokenTrust + TokenTrust/2, RevocationWait, "a node with a slow clock could take a token after its revocation has returned"},
		{VoterTrust + VoterTrust/500, VoterWait, "removed nodes with slow clocks could take a token after its revocation has returned"},
		{4 * TokenQuestionGap, TokenTrust, "a lost answer would make a node refuse good tokens"},
		{api.MinTTL + ShortTTLExtra, ShortTTL, "the shortest lease would not get all of the extra time"},
		{ShortTTLExtra + LateAfter + Sweep, promisedExpiry, "a lease could go later than promised, with no warning"},

		{ShortestBatchGap, LongestBatchGap, "the gap between batches could not follow the time that commits take"},
		{LongestBatchGap, KeepInMemory, "records would leave memory faster than a current watcher is sent them"},
		{BulkStep + BulkTolerance, BulkBurst, "a step that counts as on time would lose some of its rate"},
		{FollowerReadIndexGap, api.ProgressInterval, "a follower's progress marks would repeat one old confirmation"},
		{2 * api.ProgressInterval, CursorSlack, "a watcher that missed one progress mark could be trimmed within the retention"},

		{2 * CampaignStagger, CampaignRetry, "the first voter would stand again before the third had stood once"},
		{2 * SlowSync, CampaignRetry, "an election would be cut short by two syncs that don't count as slow"},
		{CampaignRetry, BriskElection, "a second election would get no more time than the first"},
		{BriskElection, LongestElection, "an election on slow disks would get no more time than on fast ones"},
		{2 * AskGap, RaftStatusMemory, "one lost answer would make a member seem absent"},
		{FinishAfter + 2*Stagger, DeadAfter, "a voter would be replaced in the middle of the failover that its silence set off"},
		{ReplaceVoterAfter, AwayAfter, "a node's history would be copied before its vote was moved"},
		{Sweep, RebuildDelay, "a writer's last confirmation would be too old to show that its epoch was open"},

		{ReplaceVoterAfter + LeaderDutyGap, HelpLimit, "a stopping voter would give up before a dead one could be replaced"},
		{MovesTake, HelpLimit, "a stopping node would give up before its shards could drop a dead replica"},
		{ReplaceVoterAfter + MovesTake, LeaveLimit, "a node that stops beside a dead voter would be cut off in its handovers"},
		{HelpLimit + FarewellTimeout, LeaveLimit, "a node that has helped would be stopped before its farewell"},

		{Tick, RepairBurst, "repair would run below its rate"},
		{RepairPlanGap + FetchTimeout, LossMemory, "a loss would drop out of the status between two attempts at repair"},
		{Sweep, ShortestAgeStep, "writers would miss steps of the map's age"},
	} {
		if r.shorter >= r.longer {
			t.Errorf("%v is not less than %v, so %s", r.shorter, r.longer, r.otherwise)
		}
	}
}
