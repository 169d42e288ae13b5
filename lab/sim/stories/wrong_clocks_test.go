package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/lab/sim"
)

const day = 24 * time.Hour

// makeToken makes a token that expires after a time.
func (s *story) makeToken(lifetime time.Duration) access.TokenID {
	serial := s.Map().Tokens.Issued + 1
	s.ChangeTokens(access.Change{Create: &access.Token{
		Serial: serial, Name: fmt.Sprint("token", serial), Rights: access.All(), ExpiresMs: s.TimeOfDay().Add(lifetime).UnixMilli(),
	}})
	return serial
}

func setClocks(ahead time.Duration, nodes ...*sim.Node) {
	for _, n := range nodes {
		n.ClockError = ahead
	}
}

func reportsSkew(n *sim.Node) bool {
	return strings.Contains(fmt.Sprint(n.Status().Findings), "clock_skew")
}

func (s *story) expectTrueStamp(event string) {
	s.t.Helper()
	off := s.stampOf(event).Sub(s.TimeOfDay())
	s.expect(off.Abs() < time.Second, "the time of %q is off by %v", event, off)
}

func TestWrongClocksOnTwoOfFiveNodesDecideNothing(t *testing.T) {
	for _, ahead := range []time.Duration{100 * day, -100 * day} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5})
			token := s.makeToken(90 * day)
			wrong := slices.Compact(append([]*sim.Node{s.Writer(0), s.Leader()}, s.Others(s.Writer(0), s.Leader())...))[:2]
			setClocks(ahead, wrong...)
			s.Run(2 * time.Minute)
			s.expectTrueStamp("during")
			s.expect(s.Map().Tokens.Find(token) != nil, "the token was revoked")
			for _, n := range s.Nodes {
				s.expect(reportsSkew(n) == slices.Contains(wrong, n), "%v has the problems %v", n, n.Status().Problems)
			}
			setClocks(0, wrong...)
			s.AwaitCleanStatus()
		})
	}
}

func TestABriefJumpOfEveryClockDecidesNothing(t *testing.T) {
	s := begin(t, sim.Config{})
	token := s.makeToken(90 * day)
	for _, ahead := range []time.Duration{100 * day, -100 * day} {
		setClocks(ahead, s.Nodes...)
		s.Run(30 * time.Second)
		if ahead > 0 {
			s.expectTrueStamp("during")
			s.expect(reportsSkew(s.Leader()), "status has only %v", s.Leader().Status().Problems)
		}
		setClocks(0, s.Nodes...)
		s.Run(time.Second)
		s.expectTrueStamp(fmt.Sprint("after ", ahead))
	}
	s.expect(s.Map().Tokens.Find(token) != nil, "the token was revoked")
}

func TestClocksThatStayAheadAreFollowedButRevokeNoTokenSoon(t *testing.T) {
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", restart), func(t *testing.T) {
			s := begin(t, sim.Config{})
			jumpedOver, later := s.makeToken(90*day), s.makeToken(100*day+3*time.Minute)
			setClocks(100*day, s.Nodes...)
			if restart {
				s.cutPower()
			}
			s.Run(4 * time.Minute)
			ahead := s.stampOf("event").Sub(s.TimeOfDay())
			s.expect((ahead-100*day).Abs() < time.Second, "the event is %v ahead", ahead)
			s.expect(s.Map().Tokens.Find(jumpedOver) != nil, "a jump of the clocks revoked a token")
			s.expect(s.Map().Tokens.Find(later) == nil, "a token outlived the time at which the running clocks ended it")
			s.AwaitCleanStatus()
		})
	}
}

func TestOneClockThatIsBehindMisleadsNoNodeThatStarts(t *testing.T) {
	for name, start := range map[string]func(s *story, wrong *sim.Node){
		"beside it alone": func(s *story, wrong *sim.Node) {
			late := s.Others(wrong)[0]
			s.cutPower(late)
			late.Start()
		},
		"on its empty disk": func(_ *story, wrong *sim.Node) {
			wrong.Wipe()
			wrong.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			wrong := s.Writer(0)
			setClocks(-day, wrong)
			start(s, wrong)
			s.Run(20 * time.Second)
			s.expectTrueStamp("event")
			for _, n := range s.Others(wrong) {
				s.expect(!reportsSkew(n), "%v has the problems %v", n, n.Status().Problems)
			}
		})
	}
}
