package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about timers that must wait, or are refused.

// expectOverdue wants the writer of shard 0 to count so many, and to say why.
func (s *story) expectOverdue(n int, why string) {
	s.t.Helper()
	status := s.Writer(0).Status()
	s.expect(status.Timers.GetOverdue() == uint64(n) && strings.Contains(status.Timers.GetReason(), why), "the status has %v, want %d overdue for %q", status.Timers, n, why)
	s.expect(strings.Contains(fmt.Sprint(status.Advice), "timers are overdue"), "the advice is %q", status.Advice)
}

func TestTimersWaitForAQuotaAndHoldUpNoOtherNamespace(t *testing.T) {
	const timers = 3 * quotaEvents
	s := begin(t, sim.Config{})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes})
	s.setTimers(time.Second, "busy/", timers, strings.Repeat(".", 940))
	s.setTimer(2*time.Second, orders, "beside")
	s.Run(2*time.Second + 50*time.Millisecond)
	s.expectList(s.fired(orders), "beside")
	s.Writer(0).Crash()
	s.Run(5 * time.Second)
	fired := len(s.fired("busy/"))
	s.expect(fired >= quotaEvents*9/10 && fired <= quotaEvents*105/100, "%d have fired, and %d fit", fired, quotaEvents)
	s.expectOverdue(timers-fired, "may hold")

	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: new(4 * *quotaBytes)})
	s.Run(5 * time.Second)
	s.expect(len(s.fired("busy/")) == timers, "%d have fired", len(s.fired("busy/")))
	s.expect(s.Writer(0).Status().Timers == nil, "the status has %v", s.Writer(0).Status().Timers)
}

func TestTimersKeepToTheirNamespacesRate(t *testing.T) {
	s := begin(t, sim.Config{})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", Rate: new(uint64(10))})
	s.setTimers(time.Second, "busy/", 100, "x")
	s.Run(5 * time.Second)
	fired := len(s.fired("busy/"))
	s.expect(fired >= 30 && fired <= 52, "%d have fired in four seconds", fired)
	s.expectOverdue(100-fired, "a second")
	s.untilFired("busy/", 100)
}

func TestTimersWaitForAFullDiskAndCanBeCancelledMeanwhile(t *testing.T) {
	s := begin(t, sim.Config{})
	s.setTimer(5*time.Second, orders, "waits")
	s.setTimer(5*time.Second, orders, "cancelled")
	for _, n := range s.Nodes {
		n.FillDisk()
	}
	s.Run(10 * time.Second)
	s.expectList(s.fired(orders))
	s.expectOverdue(2, "nearly full")
	s.client.Write(sim.TimerCancellation(orders, "cancelled")).Must()
	for _, n := range s.Nodes {
		n.ResumeDisk()
	}
	s.untilFired(orders, 1)
	s.end("waits")
}

func TestTimersWaitAtMaxBytes(t *testing.T) {
	s := beginNearTheLimit(t)
	s.client.Write(sim.TimerAfter("logs/timed", "t", 3*time.Second, strings.Repeat(".", 2000))).Must()
	s.expect(s.floodAs(access.NoTenant, "logs/burst").GetCode() == api.Code_FULL, "the burst was not refused")
	s.until(func() bool { return s.Writer(0).Status().Timers.GetOverdue() > 0 || len(s.fired("logs/")) > 0 })
	s.expectOverdue(1, "--max-bytes")
	s.untilFired("logs/", 1)
}

// setAs sends a timer of ten kilobytes, for an hour from now, with a token that is its own tenant.
func (s *story) setAs(token access.TokenID, id string) *api.Response {
	w := sim.TimerAfter(orders, id, time.Hour, strings.Repeat(".", 10_000))
	w.Producer, w.Sequence, w.Floor = s.Rand.Uint64()|1, 1, 1
	w.MaxRevision = new(uint64(s.Writer(0).Applied(0)))
	return s.DialWithToken(s.Writer(0), token, access.Tenant(token)).Send(&api.Request{Write: w}).Wait()
}

func TestTimersLeaveRoomForOtherTenantsAndForLeases(t *testing.T) {
	config := sim.Config{}
	config.Tuning.MaxStateBytes = 1 << 20
	s := begin(t, config)
	s.WaivePromises() // The checker doesn't know a token's producers.
	greedy, modest := s.makeToken(day), s.makeToken(day)
	s.Run(2 * time.Second)
	taken := 0
	for s.setAs(greedy, fmt.Sprint(taken)).Code == api.Code_OK {
		taken++
	}
	s.expect(taken == 25, "one tenant has set %d", taken)
	s.restartEach()
	refusal := s.setAs(greedy, "more")
	s.expect(refusal.Code == api.Code_STATE_FULL && strings.Contains(refusal.Message, "cancel some"), "after a restart the answer is %v", refusal)
	s.expect(s.setAs(greedy, "0").Code == api.Code_OK, "a replacement was refused")
	s.expect(s.setAs(modest, "modest").Code == api.Code_OK, "another tenant was refused")

	for s.client.Write(sim.TimerAfter(billing, s.client.Unique(), time.Hour, strings.Repeat(".", 100))).Wait().Err == nil {
		taken++
	}
	s.expectError(s.client.Write(sim.TimerAfter(billing, "more", time.Hour, strings.Repeat(".", 200))), clientcore.ErrRefused, clientcore.ErrStateFull)
	s.client.Register(billing, "a", time.Minute).Must()
	s.client.Delete(billing, nil).Must()
	s.client.Write(sim.TimerCancellation(orders, "0")).Must()
	s.client.Write(sim.TimerCancellation(orders, "modest")).Must()
	s.expect(s.setAs(greedy, "more").Code == api.Code_OK, "the room has not come back")
}

func TestARevocationCancelsNoTimer(t *testing.T) {
	s := begin(t, sim.Config{})
	s.WaivePromises() // As above.
	token := s.makeToken(time.Minute)
	s.Run(2 * time.Second)
	s.expect(s.setAs(token, "t").Code == api.Code_OK, "the timer was refused")
	s.Run(time.Minute + 5*time.Second)
	s.expect(s.Map().Tokens.Find(token) == nil, "the token is still good")
	setClocks(time.Hour, s.Nodes...)
	s.Run(timing.ClockJump + 5*time.Second)
	s.expectList(s.client.Read(orders), strings.Repeat(".", 10_000))
}

func TestTimersWaitForTheUpgradeToBeFinished(t *testing.T) {
	s := beginAtLastRelease(t, sim.Config{})
	s.upgrade(s.Nodes...)
	early := s.client.Write(s.timerIn(time.Second, orders, "early"))
	s.expectError(early, clientcore.ErrRefused, clientcore.ErrInvalid)
	s.expect(strings.Contains(early.Err.Error(), "tideline upgrade finish"), "the error is %v", early.Err)
	s.expectList(s.pendingTimers())
	s.expect(s.finishUpgrade(s.Leader()).Code == api.Code_OK, "the upgrade was not finished")
	s.Run(time.Second)
	s.setTimer(time.Second, orders, "t")
	s.untilFired(orders, 1)
	s.end("t")
}
