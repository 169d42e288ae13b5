package registry

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A newCluster has five writers of a shard each, and holders that are each a client, as over gRPC.
type newCluster struct {
	now      time.Duration
	random   *rand.Rand
	shards   [5]*pipeline
	evidence [5]Evidence
	holders  []*holder
	named    uint64
	// abandoned is the share of holders that give up their lease in a second, and start another.
	abandoned float64
	// latest is the longest that an abandoned lease has outlived its TTL, and lost is how many others have expired.
	latest time.Duration
	lost   int
	// latestMark is the longest that one has done so without being marked.
	latestMark time.Duration
	leases     map[string]*holder
}

type holder struct {
	shard                *pipeline
	in                   *api.Instance
	token                access.Tenant
	every                time.Duration
	heard, due           time.Duration
	cutOffFrom, cutOffTo time.Duration
	hasGiven, stays      bool
}

func (h *holder) isUnheard() bool { return h.shard.table.Get(Key{"s", h.in.Instance}).Unheard }

func (c *newCluster) lingerFor(ms *uint32) {
	for _, h := range c.holders {
		h.in.LingerMs = ms
	}
}

// expectKeptOnlyByALinger takes an outage of a rack that is no crowd, as the guarantees count one.
func expectKeptOnlyByALinger(t *testing.T, outage func(linger *uint32) (lost int)) {
	if with, without := outage(new(uint32(120_000))), outage(nil); with > 0 || without == 0 {
		t.Errorf("%d live leases expired with a linger, and %d without", with, without)
	}
}

// expectExpiriesWithinAHold runs on, and wants no abandoned lease to outlive its TTL by more than a hold, its one grace and 2 s.
func (c *newCluster) expectExpiriesWithinAHold(t *testing.T) {
	t.Helper()
	const ttl = 10 * sec
	allowed := c.shards[0].doubt.limit + ttl + 2*sec
	if c.run(allowed + 2*ttl); c.latest > allowed {
		t.Errorf("a lease outlived its TTL by %v, and %v is allowed", c.latest, allowed)
	}
}

func startCluster(seed uint64, holders int, abandoned float64) *newCluster {
	c := &newCluster{now: time.Hour, random: rand.New(rand.NewPCG(seed, 1)), abandoned: abandoned, leases: map[string]*holder{}}
	for i := range c.shards {
		c.shards[i] = newPipeline()
	}
	for range holders {
		c.add(3 * sec)
	}
	return c
}

// add starts a holder within the given time.
func (c *newCluster) add(within time.Duration) *holder {
	c.named++
	h := &holder{
		shard: c.shards[c.random.IntN(len(c.shards))], every: 10 * sec / 3, due: c.now + time.Duration(c.random.Int64N(int64(within))),
		in: &api.Instance{Service: "s", Instance: fmt.Sprint(c.named), TtlMs: 10_000, Holder: c.random.Uint64()},
	}
	c.holders, c.leases[h.in.Instance] = append(c.holders, h), h
	return h
}

func (c *newCluster) act(h *holder) {
	switch {
	case h.hasGiven || c.now < h.due || h.cutOffFrom <= c.now && c.now < h.cutOffTo:
		return
	case h.heard == 0:
		h.in.Incarnation = uint64(h.shard.next) + 1
		h.shard.propose("s", h.token, h.shard.Register(h.in, false, Caller{Producer: 1, Tenant: h.token}, h.shard.next, c.now))
		h.shard.commitAt(1, c.now)
	case !h.stays && c.random.Float64() < c.abandoned*h.every.Seconds():
		h.hasGiven = true
		c.add(sec)
		return
	default:
		h.shard.Renew(Key{"s", h.in.Instance}, h.in.Incarnation, c.now, c.now)
	}
	h.heard, h.due = c.now, c.now+h.every
}

func (c *newCluster) run(length time.Duration) {
	for end := c.now + length; c.now < end; c.now += sweep {
		for _, h := range c.holders {
			c.act(h)
		}
		for i := range c.shards {
			c.sweep(i)
		}
	}
	for _, shard := range c.shards {
		for _, l := range shard.leases {
			if h := c.leases[l.Instance]; h.hasGiven { // It is at least this late.
				c.latest = max(c.latest, c.now-h.heard-10*sec)
			}
		}
	}
}

func (c *newCluster) sweep(i int) {
	e, shard := &c.evidence[i], c.shards[i]
	e.ProvenAt = c.now
	weigh(&e.Crowds, []*Leases{shard.Leases}, c.now)
	crowds, reports := e.Crowds.Seen(), e.Crowds.Reports()
	for other := range c.evidence {
		if other == i {
			continue
		}
		for _, crowd := range crowds {
			c.evidence[other].Crowds.Told(crowd, c.now)
		}
		for _, report := range reports {
			c.evidence[other].Crowds.Reported(shardmap.NodeID(i), report, c.now)
		}
	}
	for _, expiry := range shard.Sweep(c.now, "", e, shard.next) {
		shard.propose("s", 0, expiry.Change)
		shard.commitAt(1, c.now)
		reg, _ := parse(expiry.Data, 0, 0)
		if h := c.leases[reg.Instance]; h.hasGiven {
			c.latest = max(c.latest, c.now-h.heard-10*sec)
		} else {
			c.lost++
		}
	}
	shard.flipAll(c.now)
	for _, l := range shard.leases {
		if h := c.leases[l.Instance]; h.hasGiven && !l.Unheard {
			c.latestMark = max(c.latestMark, c.now+sweep-h.heard-10*sec)
		}
	}
}

// Two to six leases are abandoned in a second, which makes ten to thirty silent at a time.
func TestANewTenantsAbandonedLeasesAreMarkedOnTime(t *testing.T) {
	for _, holders := range []int{200, 300, 600} {
		for seed := range uint64(5) {
			c := startCluster(seed, holders, 0.01)
			if c.run(100 * sec); c.latestMark > sec {
				t.Errorf("with %d holders and seed %d, a lease was marked %v late", holders, seed, c.latestMark)
			}
		}
	}
}

// These clusters are new, and all but the last have newcomers throughout.
func TestANewTenantsRackKeepsItsLeases(t *testing.T) {
	for name, r := range map[string]struct {
		size             int
		abandoned        float64
		every, staggered time.Duration
		newcomers        bool
		lasts            time.Duration
	}{
		"ten clients":                   {10, 0, 10 * sec / 3, 0, true, 28 * sec},
		"that renew at half of the TTL": {10, 0, 5 * sec, 0, true, 28 * sec},
		"that return one by one":        {12, 0, 10 * sec / 3, 0, true, 0},
		"beside abandoned leases":       {60, 0.01, 10 * sec / 3, 0, true, 28 * sec},
		"that fails little by little":   {30, 0, 10 * sec / 3, 10 * sec, false, 20 * sec},
	} {
		for seed := range uint64(10) {
			c := startCluster(seed, 200, r.abandoned)
			rack := c.holders[:r.size]
			for _, h := range rack {
				h.every, h.stays = r.every, true
			}
			c.run(12 * sec)
			for i, h := range rack {
				h.cutOffFrom = c.now + r.staggered*time.Duration(i)/time.Duration(r.size)
				h.cutOffTo = h.cutOffFrom + cmp.Or(r.lasts, 6*sec+time.Duration(i)*sec/2)
			}
			for range 200 {
				if c.run(sec / 5); r.newcomers {
					c.add(sweep)
				}
			}
			if c.lost > 0 {
				t.Errorf("%s, seed %d: %d live leases expired", name, seed, c.lost)
			}
		}
	}
}

// No newcomers follow the last of the abandoned leases, which go on time all the same.
func TestANewTenantsAbandonedLeasesAreMarkedOnTimeWhenItsWorkEnds(t *testing.T) {
	c := startCluster(1, 2000, 0.03)
	c.run(25 * sec)
	c.abandoned = 0
	if c.run(60 * sec); c.latestMark > sec {
		t.Errorf("a lease was marked %v late", c.latestMark)
	}
	c.expectExpiriesWithinAHold(t)
}

func TestAHeldLeaseIsMarkedWithinASecondOfTheTTL(t *testing.T) {
	c := startCluster(1, 200, 0)
	c.run(12 * sec)
	rack := c.holders[:12]
	for _, h := range rack {
		h.cutOffFrom, h.cutOffTo = c.now, c.now+time.Minute
	}
	for range 150 {
		c.run(sweep)
		c.add(sweep)
		for _, h := range rack {
			if silence := c.now - sweep - h.heard; silence < 10*sec && h.isUnheard() || silence >= 11*sec && !h.isUnheard() {
				t.Fatalf("after %v of silence, a lease of a crowd has unheard=%v", silence, h.isUnheard())
			} else if reason := h.shard.Suspicion(); silence >= 11*sec && reason != api.HoldMassSilence {
				t.Fatalf("a second after its TTL, a lease of a crowd is held for %q", reason)
			}
		}
	}
}

// lostOfARack cuts a rack off for 25 s, over the given time, while others register. It returns how many leases it loses.
func (c *newCluster) lostOfARack(size int, staggered time.Duration) int {
	for i, h := range c.holders[:size] {
		h.cutOffFrom, h.cutOffTo = c.now+staggered*time.Duration(i)/time.Duration(size), c.now+25*sec
	}
	for range 150 {
		c.run(sec / 5)
		c.add(sweep)
	}
	return c.lost
}

func TestAYoungTenantThatHasBeenQuietKeepsItsRack(t *testing.T) {
	for seed := range uint64(5) {
		c := startCluster(seed, 100, 0)
		c.run(15 * sec)
		if lost := c.lostOfARack(20, 3*sec); lost > 0 {
			t.Errorf("seed %d: a rack that failed over 3 s lost %d leases", seed, lost)
		}
		c = startCluster(seed, 100, 0)
		c.run(15 * sec)
		c.holders[99].hasGiven, c.holders[98].cutOffFrom, c.holders[98].cutOffTo = true, c.now+5*sec, never
		if lost := c.lostOfARack(12, 0); lost > 1 {
			t.Errorf("seed %d: a rack beside two dead holders lost %d leases", seed, lost-1)
		}
	}
}

func TestATenantIsNotNewToWritersThatHaveRestarted(t *testing.T) {
	for seed := range uint64(5) {
		c := startCluster(seed, 100, 0)
		c.run(100 * sec)
		for i, shard := range c.shards {
			shard.Leases, c.evidence[i] = NewLeases(shard.Leases.table, c.now, shard.doubt.limit), Evidence{}
		}
		c.run(5 * sec)
		if lost := c.lostOfARack(20, 3*sec); lost > 0 {
			t.Errorf("seed %d: %d live leases expired", seed, lost)
		}
	}
}

// Holders that renew at half of the TTL seem silent for a moment whenever they are late.
func TestLateRenewalsAreNotANewTenantsUsualSilence(t *testing.T) {
	for seed := range uint64(5) {
		c := startCluster(seed, 100, 0)
		for _, h := range c.holders {
			h.every = 5*sec + 2*sweep
		}
		c.run(9 * sec)
		if lost := c.lostOfARack(12, 0); lost > 0 {
			t.Errorf("seed %d: %d live leases expired", seed, lost)
		}
	}
}

func TestARackThatFailsLittleByLittleInATenantsFirstSecondsKeepsItsLeases(t *testing.T) {
	c := startCluster(1, 100, 0)
	c.run(7 * sec)
	if lost := c.lostOfARack(30, 4*sec); lost > 0 {
		t.Errorf("%d live leases expired", lost)
	}
}

// Too few are still silent to be a crowd when their TTL has passed.
func TestTheRestOfACrowdThatIsHalfBackGetsItsGrace(t *testing.T) {
	c := startCluster(1, 100, 0)
	c.run(8 * sec)
	for i, h := range c.holders[:12] {
		h.cutOffFrom, h.cutOffTo = c.now, c.now+6*sec+time.Duration(i/6)*6*sec
	}
	for range 100 {
		c.run(sec / 5)
		c.add(sweep)
	}
	if c.lost > 0 {
		t.Errorf("%d live leases expired", c.lost)
	}
}

// Six of the twelve have a TTL of a minute.
func TestARackKeepsItsShortLeasesBesideLongOnesOnlyByALinger(t *testing.T) {
	expectKeptOnlyByALinger(t, func(linger *uint32) (lost int) {
		c := startCluster(1, 100, 0)
		c.lingerFor(linger)
		for _, h := range c.holders[:6] {
			h.in.TtlMs, h.every = 60_000, 20*sec
		}
		c.run(105 * sec)
		return c.lostOfARack(12, 0)
	})
}

// Half of the crowd is back before its TTL has passed, which ends the hold.
func TestTheGraceOfACrowdDelaysNoMark(t *testing.T) {
	c := startCluster(1, 100, 0)
	c.run(8 * sec)
	for i, h := range c.holders[:12] {
		h.cutOffFrom, h.cutOffTo = c.now, c.now+6*sec+time.Duration(i/6)*time.Minute
	}
	for range 80 {
		c.run(sec / 5)
		c.add(sweep)
	}
	if reason := c.holders[11].shard.Held(c.now - sweep); c.lost > 0 || !c.holders[11].isUnheard() || reason != "" {
		t.Errorf("%d leases expired, the last has unheard=%v, and the warning is %q", c.lost, c.holders[11].isUnheard(), reason)
	}
}

func startAndPauseBriefly() *newCluster {
	c := startCluster(1, 1000, 0.015)
	c.run(13 * sec)
	c.now += 4 * sweep
	return c
}

func TestANewTenantsAbandonedLeasesAreMarkedSoonAfterABriefPause(t *testing.T) {
	c := startAndPauseBriefly()
	if c.run(85 * sec); c.latestMark > 5*sec {
		t.Errorf("a lease was marked %v late", c.latestMark)
	}
}

// They renew in step, so those that give up fall silent in waves.
func startTogether() *newCluster {
	c := startCluster(1, 0, 0.015)
	for range 1000 {
		c.add(sec)
	}
	return c
}

func TestAbandonedLeasesAreMarkedOnTimeIfANewTenantsHoldersStartTogether(t *testing.T) {
	c := startTogether()
	if c.run(85 * sec); c.latestMark > 2*sec {
		t.Errorf("a lease was marked %v late", c.latestMark)
	}
}

// About thirty other clients are silent at any time.
func TestARackWithinTheUsualRateOfSilenceKeepsItsLeasesOnlyByALinger(t *testing.T) {
	expectKeptOnlyByALinger(t, func(linger *uint32) (lost int) {
		c := startCluster(1, 600, 0.01)
		c.lingerFor(linger)
		for _, h := range c.holders[:12] {
			h.stays = true
		}
		c.run(150 * sec)
		return c.lostOfARack(12, 0)
	})
}

func TestARackWhoseLeasesWereNeverRenewedKeepsThemOnlyByALinger(t *testing.T) {
	expectKeptOnlyByALinger(t, func(linger *uint32) (lost int) {
		c := startCluster(1, 100, 0)
		c.lingerFor(linger)
		c.run(3 * sec)
		return c.lostOfARack(30, 0)
	})
}

func TestARackOfTwoTenantsKeepsItsLeasesOnlyByALinger(t *testing.T) {
	expectKeptOnlyByALinger(t, func(linger *uint32) (lost int) {
		c := startCluster(1, 100, 0)
		c.lingerFor(linger)
		for i, h := range c.holders {
			h.token = access.Tenant(i % 2)
		}
		c.run(30 * sec)
		return c.lostOfARack(16, 0)
	})
}

// Twenty more are abandoned together every two TTLs, so there is always a crowd.
func TestLaterCrowdsDoNotKeepTheDeadOfAnEarlierOne(t *testing.T) {
	c := startCluster(1, 200, 0)
	for wave := range 6 {
		c.run(20 * sec)
		for _, h := range c.holders[20*wave:][:20] {
			h.hasGiven = true
		}
	}
	if c.run(sec); c.latest > 41*sec {
		t.Errorf("a lease went %v late", c.latest)
	}
}

func TestARacksShortLeasesAreHeldAsLongAsItsLongOnesAtAnotherWriter(t *testing.T) {
	c := startCluster(1, 0, 0)
	for i := range 100 {
		h := c.add(3 * sec)
		if h.shard = c.shards[i%2]; i%2 == 0 {
			h.in.TtlMs, h.every = 30_000, 10*sec
		}
	}
	c.run(30 * sec)
	for _, h := range c.holders[:40] {
		h.cutOffFrom, h.cutOffTo = c.now, c.now+90*sec
	}
	if c.run(120 * sec); c.lost > 0 {
		t.Errorf("%d live leases expired", c.lost)
	}
}

func TestOneTenantsCrowdHoldsNoLeaseOfAnother(t *testing.T) {
	c := startCluster(1, 100, 0)
	victim := c.holders[99]
	victim.token = 1
	c.run(15 * sec)
	victim.hasGiven = true
	if lost := c.lostOfARack(30, 0); lost > 0 || c.latest > sec {
		t.Errorf("the crowd lost %d leases, and the other tenant's went %v late", lost, c.latest)
	}
}

// amongLongLeases starts sixty holders that renew a TTL of five minutes in step, and one with the usual TTL.
func amongLongLeases() (c *newCluster, short *holder) {
	c = startCluster(1, 0, 0)
	for range 60 {
		h := c.add(sweep)
		h.shard, h.in.TtlMs, h.every = c.shards[0], 300_000, 100*sec
	}
	short = c.add(sweep)
	short.shard = c.shards[0]
	c.run(105 * sec)
	return c, short
}

func TestADeadLeaseAmongLongOnesStaysMarkedWithoutAWarning(t *testing.T) {
	c, short := amongLongLeases()
	short.hasGiven = true
	c.run(96*sec + 10*sec)
	if reason := short.shard.Held(c.now - sweep); short.shard.Len()-short.shard.Unheard() != 60 || reason != "" {
		t.Errorf("a TTL after the others were heard, %d leases of %d are marked, with the warning %q", short.shard.Unheard(), short.shard.Len(), reason)
	}
	c.expectExpiriesWithinAHold(t)
}

// Until the others are due, all that reaches the cluster is the same as if every client were cut off.
func TestADeadLeaseAmongLongOnesIsMarkedOnTime(t *testing.T) {
	c, short := amongLongLeases()
	short.hasGiven = true
	if c.run(20 * sec); c.latestMark > 2*sec {
		t.Errorf("a lease was marked %v late", c.latestMark)
	}
	c.expectExpiriesWithinAHold(t)
}

func TestAShortLeaseAmongLongOnesSurvivesALongOutageOfAllClients(t *testing.T) {
	c, _ := amongLongLeases()
	for _, h := range c.holders {
		h.cutOffFrom, h.cutOffTo = c.now, c.now+4*time.Minute
	}
	if c.run(5 * time.Minute); c.lost > 0 {
		t.Errorf("%d live leases expired", c.lost)
	}
}

// The others get through for a moment in between. They are too few for a crowd, or the last of them has a long TTL.
func TestAHolderThatMissesTheGapBetweenTwoOutagesKeepsItsLease(t *testing.T) {
	for clients, lastTTL := range map[int]uint32{crowd: 10_000, 30: 300_000} {
		c := startCluster(1, clients, 0)
		for _, h := range c.holders {
			h.shard = c.shards[0]
		}
		unlucky, last := c.holders[0], c.holders[clients-1]
		last.in.TtlMs = lastTTL
		c.run(20 * sec)
		for _, h := range c.holders {
			h.cutOffFrom, h.cutOffTo = c.now, c.now+time.Minute
		}
		unlucky.cutOffTo += 25 * sec
		last.cutOffTo += sec
		c.run(62 * sec)
		for _, h := range c.holders[1:] {
			h.cutOffFrom, h.cutOffTo = c.now, unlucky.cutOffTo
		}
		if c.run(time.Minute); c.lost > 0 {
			t.Errorf("with a last TTL of %d ms, %d live leases expired", lastTTL, c.lost)
		}
	}
}

// No writer has ten of the rack's clients, and nor have the four that don't crash.
func TestACrowdIsStillHeldAfterOneOfItsWritersHasCrashed(t *testing.T) {
	for crashAt := 8 * sec; crashAt < 28*sec; crashAt += 2 * sec {
		c := startCluster(1, 100, 0)
		rack := c.holders[:11]
		for i, h := range rack {
			h.shard = c.shards[i%len(c.shards)]
		}
		c.run(20 * sec)
		for _, h := range rack {
			h.cutOffFrom, h.cutOffTo = c.now, c.now+29*sec
		}
		c.run(crashAt)
		crashed := c.shards[0]
		crashed.Leases, c.evidence[0] = NewLeases(crashed.Leases.table, c.now, crashed.doubt.limit), Evidence{}
		rack[0].hasGiven = true
		if c.run(50 * sec); c.lost > 0 || crashed.Leases.table.Get(Key{"s", rack[0].in.Instance}) != nil {
			t.Errorf("with a crash after %v, %d live leases expired, and a dead one was %v late", crashAt, c.lost, c.latest)
		}
	}
}

// A rack has twelve long leases and three short ones. One client elsewhere is heard during its outage.
func TestShortLeasesInARackOfLongOnesSurviveThoughAnotherClientIsHeard(t *testing.T) {
	for _, outage := range []time.Duration{26 * sec, 55 * sec} {
		c := startCluster(1, 0, 0)
		for i := range 15 {
			h := c.add(sweep)
			if h.shard = c.shards[0]; i < 12 {
				h.in.TtlMs, h.every = 120_000, 40*sec
			}
		}
		c.run(46 * sec)
		for _, h := range c.holders {
			h.cutOffFrom, h.cutOffTo = c.now, c.now+outage
		}
		c.run(7 * sec)
		other := c.add(sweep)
		other.shard, other.in.TtlMs, other.every = c.shards[0], 300_000, 100*sec
		if c.run(90 * sec); c.lost > 0 {
			t.Errorf("in an outage of %v, %d live leases expired", outage, c.lost)
		}
	}
}

func TestACrowdIsStillHeldAfterAllOfItsWritersHaveCrashedInTurn(t *testing.T) {
	for _, apart := range []time.Duration{2 * sec, 3 * sec, 4 * sec} {
		for first := 8 * sec; first < 16*sec; first += sec {
			c := startCluster(1, 100, 0)
			rack := c.holders[:12]
			for i, h := range rack {
				h.shard = c.shards[i%3]
			}
			c.run(20 * sec)
			for _, h := range rack {
				h.cutOffFrom, h.cutOffTo = c.now, c.now+29*sec
			}
			c.run(first)
			for i, crashed := range c.shards[:3] {
				crashed.Leases, c.evidence[i] = NewLeases(crashed.Leases.table, c.now, crashed.doubt.limit), Evidence{}
				c.run(apart)
			}
			if c.run(40 * sec); c.lost > 0 {
				t.Errorf("with crashes %v apart from %v on, %d live leases expired", apart, first, c.lost)
			}
		}
	}
}

// Holders that have gone on with another tenant's token can still come back. A new writer can't know that they haven't.
func TestASilentCrowdIsNotHeldIfItsTenantIsRevoked(t *testing.T) {
	const revoked, live = 0, 1
	for _, tc := range []struct {
		renewer   access.Tenant
		newWriter bool
		listed    int
	}{{revoked, false, 0}, {live, false, 12}, {live, true, 12}} {
		c := startCluster(1, 12, 0)
		l := c.shards[0]
		for _, h := range c.holders {
			h.shard = l
		}
		c.run(20 * sec)
		for _, h := range c.holders {
			l.RenewedBy(h.in.Incarnation, tc.renewer)
			h.hasGiven = true
		}
		if tc.newWriter {
			l.Leases = NewLeases(l.Leases.table, c.now, l.doubt.limit)
		}
		c.evidence[0].Revoked = func(tenant access.Tenant) bool { return tenant == revoked }
		if c.run(12 * sec); l.Len() != tc.listed {
			t.Errorf("%+v: %d leases are listed", tc, l.Len())
		}
	}
}

// The new writer has yet to hear the long leases, which are alive.
func TestLongLeasesDelayNoMarkOfADeadCrowdAfterACrash(t *testing.T) {
	c := startCluster(1, 32, 0)
	dead := c.holders[:12]
	for range 60 {
		h := c.add(sweep)
		h.shard, h.in.TtlMs, h.every = c.shards[0], 300_000, 100*sec
	}
	for _, h := range c.holders[:32] {
		h.shard = c.shards[1]
	}
	c.run(105 * sec)
	for _, h := range dead {
		h.hasGiven = true
	}
	c.run(8 * sec)
	crashed := c.shards[0]
	crashed.Leases, c.evidence[0] = NewLeases(crashed.Leases.table, c.now, crashed.doubt.limit), Evidence{}
	if c.run(55 * sec); c.latestMark > sec || c.lost > 0 {
		t.Errorf("a lease was marked %v late, and %d live ones expired", c.latestMark, c.lost)
	}
	c.expectExpiriesWithinAHold(t)
}

func TestARacksShortLeasesAreHeldThroughACrashOfItsLongOnesWriter(t *testing.T) {
	c := startCluster(1, 40, 0)
	for _, h := range c.holders {
		h.shard = c.shards[1]
	}
	for range 12 {
		h := c.add(sweep)
		h.shard, h.in.TtlMs, h.every = c.shards[0], 60_000, 20*sec
	}
	c.run(65 * sec)
	for _, h := range c.holders[28:] {
		h.cutOffFrom, h.cutOffTo = c.now, c.now+55*sec
	}
	c.run(22 * sec)
	crashed := c.shards[0]
	crashed.Leases, c.evidence[0] = NewLeases(crashed.Leases.table, c.now, crashed.doubt.limit), Evidence{}
	if c.run(time.Minute); c.lost > 0 {
		t.Errorf("%d live leases expired", c.lost)
	}
}
