package clientcore

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// newSharedStory has two shards, whose writer answers only what the test does.
func newSharedStory(t *testing.T) (s *story, dead uint32, healthyName string) {
	s = newUnconnectedStory(t)
	s.shardCount, s.stalls.bounded = 2, true
	s.pass(ms)
	for healthyName = "a"; s.ShardOf(healthyName) == s.ShardOf("orders"); {
		healthyName += "a"
	}
	return s, s.ShardOf("orders"), healthyName
}

func (s *story) lookUp(shard uint32, l *api.Lookup) *ending {
	e := new(ending)
	s.Lookup(shard, l, s.now+time.Minute, e.record)
	return e
}

func (s *story) renewOrders() *ending {
	e := new(ending)
	s.Renew(&api.Renew{Service: "orders"}, s.now+time.Minute, e.record)
	return e
}

// useUpAllowances stalls the shard of "orders", with as much work as may wait for it.
func (s *story) useUpAllowances() (all []*ending) {
	for range stallAllowance[writeWork] {
		all = append(all, s.append(time.Minute))
	}
	for range stallAllowance[renewalWork] {
		all = append(all, s.renewOrders())
	}
	for range stallAllowance[readWork] {
		all = append(all, s.lookUp(s.ShardOf("orders"), new(api.Lookup)))
	}
	s.pass(stallAfter + stallCheck)
	return all
}

func countEnded(all []*ending) (count int) {
	for _, e := range all {
		count += e.times
	}
	return count
}

func TestWorkWithinItsAllowanceOutlastsAStall(t *testing.T) {
	s, _, _ := newSharedStory(t)
	all := s.useUpAllowances()
	s.pass(10 * time.Second)
	equal(t, "the number that ended", countEnded(all), 0)
}

// The allowance is there to leave room for other shards' work, and there is none.
func TestAWriterThatIsBrieflySlowCostsAFullPipelineOnlyTime(t *testing.T) {
	s, _, _ := newSharedStory(t)
	for range 3 * api.MaxManyRequests {
		s.append(time.Minute)
	}
	s.pass(700 * ms)
	if err := s.AdmitWrite(&api.Write{Name: "orders"}); err != nil {
		t.Errorf("the next append was %v", err)
	}
}

// Otherwise a caller that keeps opening pipelines would be held up on each.
func TestAStallIsBriefOnlyAtFirstAndAgainAfterAnAnswer(t *testing.T) {
	s, _, _ := newSharedStory(t)
	brief := func() bool { return errors.Is(s.AdmitWrite(&api.Write{Name: "orders"}), ErrJustStalled) }
	s.useUpAllowances()
	equal(t, "whether a new stall is brief", brief(), true)
	s.pass(briefStall)
	equal(t, "whether it still is", brief(), false)
	s.takeAll("a")
	s.renewOrders()
	s.say(s.take("a"), api.Code_OK)
	s.pass(stallAfter + stallCheck)
	equal(t, "whether the next one is", brief(), true)
}

func TestAFailoverEndsNoWorkHoweverMuchWaits(t *testing.T) {
	s, dead, _ := newSharedStory(t)
	var all []*ending
	for range 2 * stallAllowance[readWork] {
		all = append(all, s.lookUp(dead, new(api.Lookup)))
	}
	s.pass(stallAfter - ms)
	equal(t, "the number that ended", countEnded(all), 0)
	s.pass(stallCheck)
	equal(t, "the number that ended once the shard had stalled", countEnded(all), stallAllowance[readWork])
}

func TestAStalledShardTurnsAwayOnlyItsOwnWritesAndReads(t *testing.T) {
	s, dead, healthy := newSharedStory(t)
	s.useUpAllowances()
	s.takeAll("a")

	read := s.lookUp(dead, new(api.Lookup))
	s.takeN("a", 0)
	s.ended(read, ErrStalled)
	s.ended(&ending{Result{Err: s.AdmitWrite(&api.Write{Name: "orders"})}, 1}, ErrRefused, ErrStalled)
	keyed := &api.Write{Name: "orders", IdempotencyKey: []byte("k")}
	s.ended(&ending{Result{Err: s.AdmitWrite(keyed)}, 1}, ErrOutcomeUnknown, ErrStalled)

	equal(t, "the error for a healthy shard", s.AdmitWrite(&api.Write{Name: healthy}), nil)
	read = s.lookUp(s.ShardOf(healthy), new(api.Lookup))
	s.say(s.take("a"), api.Code_OK)
	s.ended(read)
}

func TestADeadShardsBacklogDoesNotEndALoneCallToASlowOne(t *testing.T) {
	s, _, slow := newSharedStory(t)
	s.useUpAllowances()
	s.takeAll("a")
	read := s.lookUp(s.ShardOf(slow), new(api.Lookup))
	request := s.take("a")
	s.pass(stallAfter + 2*stallCheck)
	s.say(request, api.Code_OK)
	s.ended(read)
}

// The dead shard has only look-ups. The slow one has more watches and renewals than that.
func TestASlowShardsOtherWorkDoesNotCostItsLoneRead(t *testing.T) {
	s, dead, slow := newSharedStory(t)
	for range stallAllowance[readWork] {
		s.lookUp(dead, new(api.Lookup))
	}
	for range 2 * stallAllowance[readWork] {
		s.watch(WatchConfig{Shard: s.ShardOf(slow)})
		s.Renew(&api.Renew{Service: slow}, s.now+time.Minute, func(Result) {})
	}
	s.takeAll("a")
	read := s.lookUp(s.ShardOf(slow), new(api.Lookup))
	request := s.take("a")
	s.pass(stallAfter + 2*stallCheck)
	s.say(request, api.Code_OK)
	s.ended(read)
}

func TestARenewalForAStalledShardIsSentAndSoonGivesUp(t *testing.T) {
	s, _, _ := newSharedStory(t)
	s.useUpAllowances()
	s.takeAll("a")
	e := s.renewOrders()
	s.take("a")
	s.pass(stallAfter - ms)
	equal(t, "the number of its endings", e.times, 0)
	s.pass(ms)
	s.ended(e, ErrOutcomeUnknown, ErrStalled)
}

func TestAFollowerMayStillAnswerForAStalledShard(t *testing.T) {
	s, dead, _ := newSharedStory(t)
	s.useUpAllowances()
	s.takeAll("a")
	e := s.lookUp(dead, &api.Lookup{MaxStalenessUs: 1e9})
	s.pass(stallCheck - ms)
	for _, addr := range s.nodes {
		for _, r := range s.takeAll(addr) {
			s.say(r, api.Code_OK)
		}
	}
	s.ended(e)
	equal(t, "whether writes are still turned away", errors.Is(s.AdmitWrite(&api.Write{Name: "orders"}), ErrStalled), true)
}

// Look-ups that wait behind large answers once made a healthy shard seem silent.
func TestAnyAnswerOfTheWriterEndsAStall(t *testing.T) {
	s, _, _ := newSharedStory(t)
	s.useUpAllowances()
	s.takeAll("a")
	s.renewOrders()
	s.say(s.take("a"), api.Code_OK)
	s.pass(stallAfter - ms)
	equal(t, "the error for a write", s.AdmitWrite(&api.Write{Name: "orders"}), nil)
}

func TestALookUpByPrefixCountsOnceForAllItsShards(t *testing.T) {
	s, _, _ := newSharedStory(t)
	var all []*ending
	for range stallAllowance[readWork] / prefixWeight {
		l := &api.Lookup{Filter: &api.Filter{Kind: api.Filter_PREFIX}}
		all = append(all, s.lookUp(0, l), s.lookUp(1, l))
	}
	s.pass(2 * stallAfter)
	equal(t, "the number that ended", countEnded(all), 0)
}
