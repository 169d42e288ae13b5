package check

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	. "github.com/harborline/tideline/lab/bench/history"
)

const (
	ms  = time.Millisecond
	sec = time.Second
	ttl = 10 * sec
)

var (
	orders  = Stream(1)
	billing = Service(0, 1)
)

// A story is a short history of shard 0. Each step is the records of one
// request, or of one reader, so the steps may be told in any order.
type story struct {
	steps   [][]Record
	readers uint64
}

func (s *story) add(records ...Record) *Record {
	s.steps = append(s.steps, records)
	return &records[0]
}

// append is acked a millisecond after it is sent. Its payload's hash is its offset plus 100.
func (s *story) append(offset uint64, sent time.Duration) *Record {
	return s.add(Record{
		Op: Write, Kind: Event, Outcome: Acked, Topic: orders, Hash: offset + 100,
		Epoch: 1, Offset: offset, Node: 1, Boot: 1, Due: sent, Sent: sent, Got: sent + ms,
	})
}

// fail is an append, of the payload that belongs at offset, that is not acked.
func (s *story) fail(outcome Outcome, offset uint64, sent time.Duration) *Record {
	return s.add(Record{Op: Write, Kind: Event, Outcome: outcome, Topic: orders, Hash: offset + 100, Sent: sent, Got: sent + ms})
}

func (s *story) register(offset uint64, sent time.Duration) {
	r := s.append(offset, sent)
	r.Kind, r.Topic, r.Incarnation, r.TTL = Registered, billing, offset+1, ttl
}

func (s *story) deregister(incarnation, offset uint64, sent time.Duration) {
	s.add(Record{Op: Silence, Incarnation: incarnation, Sent: sent, Got: Never})
	r := s.append(offset, sent)
	r.Kind, r.Topic, r.Incarnation, r.Hash = Deregistered, billing, incarnation, incarnation
}

func (s *story) renew(incarnation uint64, outcome Outcome, sent time.Duration) *Record {
	return s.add(Record{Op: Renewal, Topic: billing, Incarnation: incarnation, Outcome: outcome, Sent: sent, Got: sent + ms})
}

func (s *story) abandon(incarnation uint64, at time.Duration) {
	s.add(Record{Op: Silence, Incarnation: incarnation, Sent: at, Got: Never})
}

func (s *story) lookUp(next uint64, at time.Duration, incarnations ...uint64) *Record {
	r := listing(Lookup, next, at, incarnations...)
	r.Topic, r.Outcome = billing, Acked
	return s.add(r)
}

// read is a reader that starts at offset 0.
func (s *story) read(role Role, topic Topic, records ...Record) {
	s.readers++
	records = append([]Record{{Op: Attach, Role: role, Topic: topic}, {Op: Seek}}, records...)
	for i := range records {
		records[i].Reader = s.readers
	}
	s.add(records...)
}

func (s *story) watch(topic Topic, records ...Record) { s.read(Watcher, topic, records...) }
func (s *story) readBack(records ...Record)           { s.read(ReadBack, Everything, records...) }

func event(offset uint64, got time.Duration) Record {
	return Record{Op: Entry, Kind: Event, Topic: orders, Hash: offset + 100, Epoch: 1, Offset: offset, Got: got}
}

func registered(offset uint64, got time.Duration) Record {
	r := event(offset, got)
	r.Kind, r.Topic, r.Incarnation = Registered, billing, offset+1
	return r
}

func expired(incarnation, offset uint64, got time.Duration) Record {
	r := event(offset, got)
	r.Kind, r.Topic, r.Incarnation, r.Hash = Expired, billing, incarnation, incarnation
	return r
}

func flipped(kind Kind, incarnation, offset uint64, got time.Duration) Record {
	return with(expired(incarnation, offset, got), func(r *Record) { r.Kind = kind })
}

// mark states no useful staleness.
func mark(next uint64, got time.Duration) Record { return Record{Op: Progress, Offset: next, Got: got} }

func thinned(below uint64, got time.Duration) Record {
	return Record{Op: Thinned, Offset: below, Got: got}
}

func listing(op Op, next uint64, at time.Duration, incarnations ...uint64) Record {
	r := Record{Op: op, Offset: next, Sent: at, Got: at + ms, Members: incarnations}
	for _, incarnation := range incarnations {
		r.Hash += incarnation - 1 + 100
	}
	return r
}

func with(r Record, change func(*Record)) Record {
	change(&r)
	return r
}

// timings keeps what a checker tells it.
type timings struct {
	deliveries, caughtUp, late []time.Duration
	offered, offeredAsHeard    time.Duration
	epochChanges               int
}

func (t *timings) Delivery(_ Kind, due, got time.Duration) {
	t.deliveries = append(t.deliveries, got-due)
}
func (t *timings) Offered(_, late time.Duration, asHeard bool) {
	if asHeard {
		t.offeredAsHeard = max(t.offeredAsHeard, late)
	} else {
		t.offered = max(t.offered, late)
	}
}
func (t *timings) CaughtUp(returned, at time.Duration)    { t.caughtUp = append(t.caughtUp, at-returned) }
func (t *timings) Expiry(last, ttl, at time.Duration)     { t.late = append(t.late, at-last-ttl) }
func (t *timings) EpochChanges(n int, _, _ time.Duration) { t.epochChanges += n }

var testConfig = Config{Timeout: sec, Retention: time.Minute}

func (s *story) check(config Config) (Result, *timings) {
	heard := &timings{}
	c := New(config, heard)
	for _, r := range slices.Concat(s.steps...) {
		c.Observe(&r)
	}
	c.Finish(time.Hour)
	return c.Result(), heard
}

// shuffled checks the story in many orders.
func (s *story) shuffled(t *testing.T, judge func(Result) bool) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		random.Shuffle(len(s.steps), func(i, j int) { s.steps[i], s.steps[j] = s.steps[j], s.steps[i] })
		if result, _ := s.check(testConfig); !judge(result) {
			t.Fatalf("found %v in the order %+v", result.Examples, s.steps)
		}
	}
}

func clauses(r Result) []string { return slices.Sorted(maps.Keys(r.Counts)) }
