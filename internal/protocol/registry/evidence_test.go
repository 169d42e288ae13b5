package registry

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/silence"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// These are as docs/guarantees.md has them.
const crowd, usualAfterTTLs = 10, 2

func weigh(crowds *silence.Crowds, written []*Leases, now time.Duration) {
	var shards []silence.Shard
	for _, l := range written {
		shards = append(shards, l)
	}
	crowds.Weigh(shards, now)
}

// silentFleet returns leases of a client each, whose silences are spread evenly over a third of the TTL.
func silentFleet(now time.Duration, n int, ttl, leastSilence time.Duration, change ...func(*lease)) (leases []*lease) {
	for i := range n {
		heard := now - leastSilence - ttl/3*time.Duration(i)/time.Duration(n)
		l := newLease(&Registration{Holder: rand.Uint64()}, startTimer(ttl, 0, heard), silence.Renewed)
		for _, f := range change {
			f(&l)
		}
		leases = append(leases, &l)
	}
	return leases
}

func TestWhichSilencesAreHeld(t *testing.T) {
	const now = 10 * time.Hour
	fleet := func(n int, ttl, leastSilence time.Duration, change ...func(*lease)) []*lease {
		return silentFleet(now, n, ttl, leastSilence, change...)
	}
	oneClient := func(l *lease) { l.silence.Client.ID = 1 }
	oneProxy := func(l *lease) {
		*l = newLease(&Registration{Holder: 1, OnBehalfOf: l.Holder}, l.timer, l.silence.Basis)
	}
	otherTenant := func(l *lease) { l.silence.Client.Tenant = 7 }
	neverRenewed := func(l *lease) { l.silence.Basis = silence.Registered }
	cutOffAMinute := func(l *lease) { l.silence.CutOff = time.Minute }
	takenOver := func(l *lease) { l.silence.Basis = silence.Guessed }
	inCrowd := func(l *lease) { l.silence.InCrowd = true }
	var numbered uint64
	twentyClients := func(l *lease) { numbered++; l.silence.Client.ID = numbered % 20 }
	living := fleet(100, 10*sec, 0)

	for name, c := range map[string]struct {
		fleets [][]*lease
		want   int
	}{
		"all renew":                        {[][]*lease{living}, 0},
		"ten of many are silent":           {[][]*lease{living, fleet(crowd, 10*sec, 6*sec)}, crowd},
		"most are silent":                  {[][]*lease{fleet(49, 10*sec, 0), fleet(51, 10*sec, 6*sec)}, 51},
		"half are silent":                  {[][]*lease{fleet(50, 10*sec, 0), fleet(50, 10*sec, 6*sec)}, 50},
		"a third, and one with a 1 s TTL":  {[][]*lease{fleet(1, sec, sec), fleet(100, 10*sec, 6*sec), fleet(200, 10*sec, 0)}, 101},
		"too few clients":                  {[][]*lease{fleet(crowd-1, 10*sec, 6*sec)}, 0},
		"one client of many leases":        {[][]*lease{fleet(100, 10*sec, 6*sec, oneClient)}, 0},
		"clients that renew other leases":  {[][]*lease{fleet(20, 10*sec, 0, twentyClients), fleet(100, 10*sec, 6*sec, twentyClients)}, 0},
		"many holders behind a proxy":      {[][]*lease{living, fleet(100, 10*sec, 6*sec, oneProxy)}, 100},
		"they were never renewed":          {[][]*lease{fleet(100, 10*sec, 6*sec, neverRenewed)}, 0},
		"one of the crowd was not":         {[][]*lease{living, fleet(20, 10*sec, 6*sec), fleet(1, 10*sec, 6*sec, neverRenewed)}, 21},
		"another tenant's crowd":           {[][]*lease{living, fleet(20, 10*sec, 6*sec, otherTenant), fleet(1, 10*sec, 6*sec)}, 20},
		"long TTLs don't outvote":          {[][]*lease{fleet(20, 3*sec, 2*sec), fleet(500, 60*sec, 0)}, 20},
		"nor do a few that get by":         {[][]*lease{fleet(90, 3*sec, 2*sec), fleet(10, 3*sec, 0), fleet(500, 60*sec, 2*sec)}, 90},
		"nor does a new shard":             {[][]*lease{fleet(20, 10*sec, 6*sec), fleet(100, 10*sec, 0, takenOver)}, 20},
		"all behind a proxy":               {[][]*lease{fleet(100, 10*sec, 6*sec, oneProxy)}, 100},
		"all with a short TTL":             {[][]*lease{fleet(20, 3*sec, 2*sec), fleet(500, 60*sec, 2*sec)}, 20},
		"all for three TTLs":               {[][]*lease{fleet(100, 10*sec, 30*sec)}, 100},
		"all through an outage":            {[][]*lease{fleet(100, 10*sec, 70*sec, cutOffAMinute)}, 100},
		"all for three TTLs after it":      {[][]*lease{fleet(100, 10*sec, 90*sec, cutOffAMinute)}, 100},
		"nobody is heard":                  {[][]*lease{fleet(1, 3*sec, 2*sec), fleet(500, 60*sec, 2*sec)}, 1},
		"a new shard's are not heard":      {[][]*lease{fleet(1, 10*sec, 6*sec), fleet(100, 10*sec, 0, takenOver)}, 1},
		"held leases begin no hold":        {[][]*lease{living, fleet(100, 10*sec, 11*sec)}, 0},
		"nor does a crowd take in more":    {[][]*lease{living, fleet(20, 10*sec, 20*sec, inCrowd), fleet(5, 10*sec, 6*sec)}, 20},
		"a crowd is silent for three TTLs": {[][]*lease{living, fleet(100, 10*sec, 30*sec, inCrowd)}, 0},
		"silent through an outage":         {[][]*lease{living, fleet(100, 10*sec, 60*sec, cutOffAMinute)}, 100},
		"and for three TTLs more":          {[][]*lease{living, fleet(100, 10*sec, 90*sec, cutOffAMinute, inCrowd)}, 0},
	} {
		shard := &Leases{leases: slices.Concat(c.fleets...)}
		for i, shared := range shard.leases {
			shard.leases[i] = new(*shared)
		}
		// A shard that is down takes no renewals, which must make no difference.
		down := &Leases{leases: fleet(1000, 10*sec, 6*sec), doubt: doubt{reason: api.HoldNoQuorum}}
		var e Evidence
		weigh(&e.Crowds, []*Leases{shard, down}, now)
		held := slices.DeleteFunc(shard.leases, func(l *lease) bool { return e.reasonToHold(l, now) == "" })
		if len(held) != c.want {
			t.Errorf("%s: %d are held, want %d", name, len(held), c.want)
		}
	}
}

func TestAFleetOfLongLeasesIsHeldOnlyUpToTheLimit(t *testing.T) {
	const ttl, limit, start = time.Hour, 5 * time.Minute, time.Hour
	l := NewLeases(tableOf(2*crowd, ttl), start, limit)
	for i := range l.leases {
		l.leases[i].silence.Client.ID = uint64(i)
		l.Renew(l.leases[i].Key, l.leases[i].Incarnation, start, start)
	}
	var e Evidence
	const due = start + ttl + ttl/1000 + limit
	for now := start; now <= due+2*sweep; now += sweep {
		e.ProvenAt = now
		weigh(&e.Crowds, []*Leases{l}, now)
		if expired := len(l.Sweep(now, "", &e, 1)); expired > 0 {
			if now < due || expired != 2*crowd {
				t.Errorf("%d expired after %v", expired, now-start)
			}
			return
		}
	}
	t.Error("they outlive the limit")
}

// Each lease has a client of its own, as over gRPC, and twenty a second are dropped.
func TestOnlySilenceAboveTheUsualRateIsACrowd(t *testing.T) {
	const ttl, start = 10 * sec, time.Hour
	var e Evidence
	shard, random, now := new(Leases), rand.New(rand.NewPCG(1, 2)), start
	run := func(length time.Duration) (sawCrowd bool) {
		for end := now + length; now < end; now += sweep {
			shard.leases = slices.DeleteFunc(shard.leases, func(l *lease) bool { return l.expiry.deadline < now })
			for range 100 {
				if random.IntN(50) == 0 {
					shard.leases = append(shard.leases, silentFleet(now, 1, ttl, 0)...)
				}
			}
			weigh(&e.Crowds, []*Leases{shard}, now)
			sawCrowd = sawCrowd || len(e.Crowds.Seen()) > 0
		}
		return sawCrowd
	}
	run(5 * ttl)
	if run(10 * time.Minute) {
		t.Error("the usual rate is taken for a crowd")
	}

	shares := e.Crowds.Bequeath(shard)
	e = Evidence{}
	if e.Crowds.Inherit(shares, now); run(time.Minute) {
		t.Error("a node that has just been handed the shard sees a crowd")
	}

	shard.leases = append(shard.leases, silentFleet(now, 100, ttl, 0)...)
	if !run(ttl) {
		t.Error("a hundred more are no crowd")
	}
}

// A busy writer doubts for a moment now and then, and counts no silence in those shards meanwhile.
func TestBriefDoubtsDoNotKeepARateFromBecomingUsual(t *testing.T) {
	const ttl, start = 10 * sec, time.Hour
	for _, undoubted := range []int{0, crowd / 2} {
		var e Evidence
		for now := start; now < start+10*ttl; now += sweep {
			most, rest := &Leases{leases: silentFleet(now, 60, ttl, 6*sec)}, &Leases{leases: silentFleet(now, undoubted, ttl, 6*sec)}
			if (now-start)%(15*sec) == 0 {
				most.doubt.reason = api.HoldNoQuorum
			}
			weigh(&e.Crowds, []*Leases{most, rest}, now)
			if now-start > usualAfterTTLs*ttl+sec && len(e.Crowds.Seen()) > 0 {
				t.Errorf("with %d leases beyond doubt, a steady rate is still a crowd after %v", undoubted, now-start)
				break
			}
		}
	}
}

func TestOutagesBesideAShardThatIsDownDoNotAddUpToAUsualRate(t *testing.T) {
	const ttl, start = 10 * sec, time.Hour
	var e Evidence
	for now := start; now < start+20*ttl; now += sweep {
		cutOff, silence := (now-start)%(2*ttl) < ttl, time.Duration(0)
		if cutOff {
			silence = 6 * sec
		}
		down := &Leases{leases: silentFleet(now, 100, ttl, 6*sec), doubt: doubt{reason: api.HoldNoQuorum}}
		weigh(&e.Crowds, []*Leases{down, {leases: silentFleet(now, 20, ttl, silence)}}, now)
		if cutOff && len(e.Crowds.Seen()) == 0 {
			t.Fatalf("an outage is no crowd after %v", now-start)
		}
	}
}

func TestALongDoubtTeachesNothingOfWhatIsUsual(t *testing.T) {
	const ttl = 10 * sec
	var e Evidence
	now := time.Hour
	seesCrowd := func(length time.Duration, silent int, reason api.HoldReason) bool {
		for end := now + length; now < end; now += sweep {
			weigh(&e.Crowds, []*Leases{{leases: silentFleet(now, silent, ttl, 6*sec), doubt: doubt{reason: reason}}}, now)
		}
		return len(e.Crowds.Seen()) > 0
	}
	seesCrowd(3*ttl, 60, "")
	seesCrowd(10*ttl, 60, api.HoldNoQuorum)
	if seesCrowd(sec, 60, "") {
		t.Error("the usual rate is forgotten")
	}
	seesCrowd(sec, 200, "")
	seesCrowd(10*ttl, 200, api.HoldNoQuorum)
	if !seesCrowd(ttl, 200, "") {
		t.Error("a crowd has become usual while the writer could hear nobody")
	}
}

// The doubt hides the calm between two outages, and the first is older than two of the second's TTLs.
func TestACrowdAfterADoubtIsHeldThoughOneOfLongerLeasesCameBefore(t *testing.T) {
	const long, short = 60 * sec, 10 * sec
	var e Evidence
	now := time.Hour
	for end := now + 3*short; now < end; now += sweep {
		weigh(&e.Crowds, []*Leases{{leases: silentFleet(now, 20, long, 35*sec)}}, now)
	}
	for end := now + short; now < end; now += sweep {
		weigh(&e.Crowds, []*Leases{{leases: silentFleet(now, 20, long, 0), doubt: doubt{reason: api.HoldMinority}}}, now)
	}
	rack := &Leases{leases: silentFleet(now, 20, short, 6*sec)}
	for end := now + short; now < end; now += sweep {
		weigh(&e.Crowds, []*Leases{rack, {leases: silentFleet(now, 20, long, 0)}}, now)
		if slices.ContainsFunc(rack.leases, func(l *lease) bool { return e.reasonToHold(l, now) == "" }) {
			t.Fatalf("the rack is not held, %v after the doubt", short-(end-now))
		}
	}
}

func TestATenantsBacklogDelaysOnlyItsOwnExpiries(t *testing.T) {
	const ttl, start, flooder = 10 * sec, time.Hour, 7
	l := NewLeases(tableOf(2, ttl), start, time.Minute)
	l.leases[0].silence.Client.Tenant = flooder
	var expired []Expiry
	for now := start; now < start+time.Hour; now += sweep {
		expired = append(expired, l.Sweep(now, "", &Evidence{ProvenAt: now, Lags: map[access.Tenant]time.Duration{flooder: time.Hour}}, 1)...)
		if now > start+ttl+sec && len(expired) != 1 {
			t.Fatalf("after %v, %d have expired", now-start, len(expired))
		}
	}
}

func TestAHandoverKeepsWhatIsKnownOfASilence(t *testing.T) {
	const ttl, outage = 10 * sec, 60 * sec
	table, now := tableOf(2, ttl), time.Hour
	last := NewLeases(table, now, time.Hour)
	last.Renew(last.leases[0].Key, 1, now, now)
	last.leases[0].silence.InCrowd = true

	now += outage
	next := NewLeases(table, now, time.Hour)
	next.Adopt(last.HandOver(now, api.HoldNoQuorum), now, true)
	if l := next.leases[0]; l.silence.Age(now) != 0 || !l.silence.InCrowd || l.silence.Basis != silence.Renewed {
		t.Errorf("the next writer has %+v", l)
	}
	if next.leases[1].silence.Basis != silence.Guessed {
		t.Error("the next writer takes a guess for a renewal")
	}
}

func TestALeaseThatASlowRepeatRenewedIsHeldWithItsCrowd(t *testing.T) {
	const ttl, start = 10 * sec, time.Hour
	const arrived, committed = start + sec, start + 9*sec
	l := NewLeases(tableOf(40, ttl), start, 5*time.Minute)
	for i := range l.leases {
		l.leases[i].silence.Client.ID = uint64(i + 1)
	}
	var e Evidence
	for now := start; now < committed+25*sec; now += sweep {
		for i, held := range l.leases {
			if now <= arrived || i >= 20 || i > 0 && now <= committed {
				l.Renew(held.Key, held.Incarnation, now, now)
			} else if i == 0 && now <= committed && committed < now+sweep {
				l.Renew(held.Key, held.Incarnation, arrived, now)
			}
		}
		e.ProvenAt = now
		weigh(&e.Crowds, []*Leases{l}, now)
		if expiries := l.Sweep(now, "", &e, 100); len(expiries) > 0 {
			t.Fatalf("%d expired %v after the commit", len(expiries), now-committed)
		}
	}
}

func TestAPauseBeforeASlowRepeatIsNotAddedToItsTTL(t *testing.T) {
	const ttl, arrived, committed = 10 * sec, time.Hour, time.Hour + time.Minute
	l := NewLeases(tableOf(1, ttl), arrived, time.Hour)
	l.Renew(l.leases[0].Key, 1, arrived, committed)
	now := committed
	for len(l.Sweep(now, "", &Evidence{ProvenAt: now}, 1)) == 0 {
		now += sweep
	}
	if took := now - committed; took < ttl || took > ttl+sec {
		t.Fatalf("it went %v after the commit", took)
	}
}

// A doubt hides the calm after a surge of long leases. The rack's first outage must not be taken for more of that.
func TestARacksSecondOutageIsHeldThoughASurgeOfLongerLeasesCameBefore(t *testing.T) {
	const long, short = 60 * sec, 10 * sec
	var e Evidence
	now := time.Hour
	run := func(length time.Duration, shard func() *Leases) {
		for end := now + length; now < end; now += sweep {
			weigh(&e.Crowds, []*Leases{shard(), {leases: silentFleet(now, 20, long, 0)}}, now)
		}
	}
	run(3*short, func() *Leases { return &Leases{leases: silentFleet(now, 20, long, 35*sec)} })
	run(short, func() *Leases {
		return &Leases{leases: silentFleet(now, 20, long, 0), doubt: doubt{reason: api.HoldMinority}}
	})
	for outage := range 2 {
		rack := &Leases{leases: silentFleet(now, 20, short, 6*sec)}
		run(short, func() *Leases { return rack })
		if slices.ContainsFunc(rack.leases, func(l *lease) bool { return e.reasonToHold(l, now) == "" }) {
			t.Fatalf("outage %d is not held", outage+1)
		}
		run(short, func() *Leases { return &Leases{leases: silentFleet(now, 20, short, 0)} })
	}
}

func TestADeadLeaseWithATTLOfAnHourGoesAThousandthLateWithAWarning(t *testing.T) {
	const ttl, start = time.Hour, time.Hour
	l := NewLeases(tableOf(1, ttl), start, time.Minute)
	l.Renew(l.leases[0].Key, 1, start, start)
	for now := start; len(l.Sweep(now, "", &Evidence{ProvenAt: now}, 1)) == 0; now += sweep {
		if now > start+ttl+ttl/1000+sweep || now > start+ttl+2*sec && l.Held(now) != api.HoldClockMargin {
			t.Fatalf("the dead lease is listed %v after its TTL, with the warning %q", now-start-ttl, l.Held(now))
		}
	}
}

// The writer is behind on the tenant for four sweeps, and then the epoch ends. The lease is late because of the hold's grace.
func TestAChangeOfEpochDoesNotHideWhyALeaseIsLate(t *testing.T) {
	p, now := newPipeline(), time.Hour
	p.propose("s", 0, p.Register(&api.Instance{Service: "s", Instance: "a", TtlMs: 10_000}, false, Caller{Producer: 1}, p.next, now))
	p.commitAt(1, now)
	run := func(length time.Duration, reason api.HoldReason, lag time.Duration) {
		for end := now + length; now < end; now += sweep {
			p.Sweep(now, reason, &Evidence{ProvenAt: now, Lags: map[access.Tenant]time.Duration{0: lag}}, p.next)
		}
	}
	run(5*sec+sweep, "", 0)
	run(4*sweep, "", sec)
	run(sweep, api.HoldNoQuorum, 0)
	run(7*sec, "", 0)
	if reason := p.Held(now - sweep); reason != api.HoldOverloaded {
		t.Errorf("the warning is %q", reason)
	}
}

func TestWaitingHandshakesDelayAnExpiryWithinTheLimitAndNoMark(t *testing.T) {
	const ttl, limit = 10 * sec, time.Hour
	for flood, earliest := range map[time.Duration]time.Duration{limit / 2: limit/2 + timing.Grace, 3 * limit: limit + ttl/2 + timing.Grace} {
		marked, expired := lapseBehindHandshakes(nil, flood)
		if marked < ttl || marked > ttl+2*sweep || expired < earliest || expired > earliest+ttl {
			t.Errorf("in a flood of %v it was marked after %v, and expired after %v", flood, marked, expired)
		}
	}
}

func TestWaitingHandshakesDelayNoLeaseThatStatesALinger(t *testing.T) {
	const ttl = 10 * sec
	for _, linger := range []time.Duration{0, 5 * sec} {
		marked, expired := lapseBehindHandshakes(new(uint32(linger.Milliseconds())), time.Minute)
		if (marked != 0) != (linger != 0) || expired < ttl+linger || expired > ttl+linger+sec {
			t.Errorf("with a linger of %v it was marked after %v, and expired after %v", linger, marked, expired)
		}
	}
}

// lapseBehindHandshakes returns when a dead lease of 10 s is marked, or 0, and when it expires.
func lapseBehindHandshakes(lingerMs *uint32, flood time.Duration) (marked, expired time.Duration) {
	const start = time.Hour
	p := newPipeline()
	p.register(&api.Instance{Service: "s", Instance: "a", TtlMs: 10_000, LingerMs: lingerMs}, 0)
	p.commitAt(1, start)
	for now := start; ; now += sweep {
		e := Evidence{ProvenAt: now}
		if now < start+flood {
			e.HandshakeLag = now - start
		}
		if len(p.Sweep(now, "", &e, p.next)) > 0 {
			return marked, now - start
		}
		if p.flipAll(now); marked == 0 && p.Unheard() == 1 {
			marked = now - start
		}
	}
}
