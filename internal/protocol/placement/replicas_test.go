package placement

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

func TestAnIdealFollowerIsTheBestOfAllMembers(t *testing.T) {
	const members = 7
	r := rand.New(rand.NewPCG(1, 2))
	letters := func(from string) string {
		picked := make([]byte, members)
		for i := range picked {
			picked[i] = from[r.IntN(len(from))]
		}
		return string(picked)
	}
	var ideal, other int
	for range 5000 {
		order := r.Perm(3 + r.IntN(members-2))
		replicas := string([]byte{byte('1' + order[0]), byte('1' + order[1]), byte('1' + order[2])})
		in := situation{
			self: shardmap.NodeID(1 + order[0]), nodes: letters("..........bpBdufqsskzD"), zones: letters("abcd"[:1+r.IntN(4)]), replicas: replicas,
			idleFor: time.Duration(r.IntN(2)) * timing.LatestReplacement, leftBehind: r.IntN(2) == 0, struck: r.IntN(2) == 0,
			began: []shardmap.Reason{shardmap.FirstEpoch, shardmap.FollowerLeftBehind, shardmap.FollowerFailed}[r.IntN(3)],
		}
		c, s := in.build()
		if r.IntN(4) == 0 {
			c.Members[r.IntN(members)].State = shardmap.Draining
		}
		for chosen := []shardmap.Replica{c.Member(in.self).Replica()}; len(chosen) < shardmap.Copies; {
			best := c.bestFollower(s, chosen)
			switch got, found := c.idealFollower(s, chosen); {
			case !found:
				other++
			case got != best:
				t.Fatalf("in %+v after %v, the ideal follower is %+v, and the best %+v", in, chosen, got, best)
			default:
				ideal++
			}
			if best.fitness == unfit {
				break
			}
			chosen = append(chosen, best.Replica())
		}
	}
	if ideal < 250 || other < 250 {
		t.Errorf("%d places had an ideal follower, and %d had none: want plenty of both", ideal, other)
	}
}

func TestAHomeThatCouldNotKeepUpServesItsProbationOnABusyCluster(t *testing.T) {
	for name, test := range map[string]struct {
		nodes string
		since time.Duration
		want  shardmap.Reason
	}{
		"just replaced":             {"BBBB", time.Second, shardmap.NoReason},
		"after its probation":       {"BBBB", timing.Probation, shardmap.ReplicaMovingHome},
		"back from a fault, needed": {"BBpB", 2 * time.Second, shardmap.ReplicaMovingHome},
	} {
		c, s := situation{self: 1, nodes: test.nodes, replicas: "124", began: shardmap.FollowerFailed}.build()
		s.Backoff.Note(shardmap.FollowerFailed, now-test.since)
		if got := c.Review(s).Reason; got != test.want {
			t.Errorf("%s: the reason for a change is %q, want %q", name, got, test.want)
		}
	}
}
