package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/harborline/tideline/client"
)

const never = time.Duration(math.MaxInt64)

// A fact is an entry that someone observed at a position. The facts together are
// the truth, to which every answer is held.
type fact struct {
	entry
	write *op // Nil for an expiry or a flip, or if nobody sent it.
	// flip is set if the cluster made it to mark a lease unheard, or to revive it.
	flip     bool
	readBack bool
	acked    time.Duration
	// known is when some client first knew that the shard had got this far.
	known time.Duration
	// after is when the latest write was sent that is at or below it.
	after time.Duration
}

// sent is a time before which the fact can't have existed.
func (f *fact) sent() time.Duration {
	if f.write == nil {
		return 0
	}
	return f.write.Sent
}

type position struct {
	shard  uint32
	offset uint64
}

// A checker holds one record to the promises.
type checker struct {
	ops       []op
	retention time.Duration
	losses    []*op
	facts     map[position]*fact
	shards    map[uint32][]*fact // In order of offset.
	histories map[selection]*history

	findings map[string][]string // By promise, as named in README.md.
	figures  map[string]time.Duration
	// undisturbed counts the expiries that were allowed no delay.
	undisturbed int
}

func check(ops []op) *checker {
	c := &checker{
		ops: ops, facts: map[position]*fact{}, shards: map[uint32][]*fact{}, histories: map[selection]*history{},
		findings: map[string][]string{}, figures: map[string]time.Duration{},
	}
	c.losses = slices.Collect(c.each(kindLoss))
	c.gatherFacts()
	c.findFlips()
	c.attributeFacts()
	c.dateFacts()
	c.dateBeginnings()
	c.checkOrder()
	c.checkWrites()
	c.checkReads()
	c.checkWatches()
	c.checkLeases()
	c.checkBookmarks()
	c.checkTimers()
	c.checkTokens()
	c.checkRetries()
	c.checkGroup()
	c.checkAttempts()
	c.checkLock()
	c.checkValues()
	for o := range c.each(kindBreach) {
		c.breach(o.Promise, "in %s, at %v: %s", o.Client, o.Got, o.Error)
	}
	for _, loss := range c.losses {
		c.checkLoss(loss)
	}
	return c
}

func (c *checker) breach(promise, format string, args ...any) {
	c.findings[promise] = append(c.findings[promise], fmt.Sprintf(format, args...))
}

func (c *checker) noteWorst(figure string, d time.Duration) {
	c.figures[figure] = max(c.figures[figure], d)
}

// each yields the ops of some kinds, in the order in which they were recorded.
func (c *checker) each(kinds ...string) func(func(*op) bool) {
	return func(yield func(*op) bool) {
		for i := range c.ops {
			if slices.Contains(kinds, c.ops[i].Kind) && !yield(&c.ops[i]) {
				return
			}
		}
	}
}

func (c *checker) gatherFacts() {
	for o := range c.each(kindCluster) {
		c.retention = o.Retention
	}
	// Readers go first, since only they know an entry's standing.
	for _, o := range slices.AppendSeq(slices.Collect(c.each(kindRead, kindReadBack, kindEntry)), c.each(kindWrite, kindRepeat)) {
		if !o.ok() {
			continue
		}
		for _, e := range o.Entries {
			f := c.facts[position{e.Shard, e.Offset}]
			if f == nil {
				f = &fact{entry: e, acked: never, known: never}
				c.facts[position{e.Shard, e.Offset}] = f
				c.shards[e.Shard] = append(c.shards[e.Shard], f)
			}
			if o.Kind == kindWrite {
				e.standing = f.standing
			}
			if f.entry != e {
				c.breach("P1b", "one position holds %+v and, in a %s at %v, %+v", f.entry, o.Kind, o.Got, e)
				continue
			}
			f.known = min(f.known, o.Got)
			f.readBack = f.readBack || o.Kind == kindReadBack
			if o.Kind == kindWrite || o.Kind == kindRepeat {
				f.acked = min(f.acked, o.Got)
			}
		}
	}
	for _, facts := range c.shards {
		slices.SortFunc(facts, func(a, b *fact) int { return cmp.Compare(a.Offset, b.Offset) })
	}
}

// dateFacts finds when each fact was first known. Whoever learns of a position, by
// any answer, learns that all before it are committed.
func (c *checker) dateFacts() {
	for o := range c.each(kindRead, kindLookUp, kindSnapshot, kindProgress, kindResync) {
		for _, s := range o.Spans {
			if facts := between(c.shards[s.Shard], 0, max(s.Next, s.End)); len(facts) > 0 {
				last := facts[len(facts)-1]
				last.known = min(last.known, o.Got)
			}
		}
	}
	for _, facts := range c.shards {
		for i := len(facts) - 2; i >= 0; i-- {
			facts[i].known = min(facts[i].known, facts[i+1].known)
		}
	}
}

// between returns the facts at offsets in [from, next).
func between(facts []*fact, from, next uint64) []*fact {
	return facts[below(facts, min(from, next)):below(facts, next)]
}

// below counts the facts at offsets under next.
func below(facts []*fact, next uint64) int {
	return sort.Search(len(facts), func(i int) bool { return facts[i].Offset >= next })
}

type selection struct {
	shard  uint32
	filter filter
}

// A history is the facts of one shard that match a filter.
type history struct {
	facts []*fact
	// firstAck[i] is the earliest acknowledgement among facts[i:].
	firstAck []time.Duration
	// states[i] is the live instances after facts[:i], if the filter is of the registry.
	states []string
	// withUnheard has them as entries too, for each i after which some are unheard.
	withUnheard map[int][]entry
}

func (c *checker) history(shard uint32, f filter) *history {
	if h := c.histories[selection{shard, f}]; h != nil {
		return h
	}
	h := &history{states: []string{""}, withUnheard: map[int][]entry{}}
	c.histories[selection{shard, f}] = h
	live := map[[2]string]entry{}
	for _, fact := range c.shards[shard] {
		if !f.matches(fact.entry) {
			continue
		}
		h.facts = append(h.facts, fact)
		if f.isRegistry() {
			name := [2]string{fact.Name, fact.Instance}
			if live[name] = fact.entry; fact.isEnding() {
				delete(live, name)
			}
			state := slices.Collect(maps.Values(live))
			h.states = append(h.states, describe(state, shard))
			if slices.ContainsFunc(state, func(e entry) bool { return e.Unheard }) {
				h.withUnheard[len(h.facts)] = state
			}
		}
	}
	h.firstAck = append(make([]time.Duration, len(h.facts)), never)
	for i, fact := range slices.Backward(h.facts) {
		h.firstAck[i] = min(fact.acked, h.firstAck[i+1])
	}
	return h
}

// describe puts the instances of one shard in a form that can be compared.
func describe(instances []entry, shard uint32) string {
	var lines []string
	for _, e := range instances {
		if e.Shard == shard {
			lines = append(lines, fmt.Sprintf("%s/%s#%d=%s,%x,unheard=%v", e.Name, e.Instance, e.Incarnation, e.ID, e.Sum, e.Unheard))
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, " ")
}

// report prints what the record holds and what is wrong with it, and fails if anything is. It returns the counts that it printed.
func (c *checker) report() (map[string]int, error) {
	counts := map[string]int{}
	for i := range c.ops {
		counts[strings.TrimPrefix(c.ops[i].Client+": "+label(&c.ops[i]), ": ")]++
	}
	epochs := map[position]bool{}
	for _, f := range c.facts {
		counts["in the log: "+f.Type.String()]++
		if f.flip {
			counts[fmt.Sprint("in the log: updated to unheard=", f.Unheard)]++
		}
		epochs[position{f.Shard, f.Epoch}] = true
		if !f.readBack && f.acked != never {
			counts["acknowledged, and since trimmed or lost"]++
		}
	}
	counts["in the log: epochs"] = len(epochs)
	counts["in the log: expired, with no trouble"] = c.undisturbed
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%10d  %s\n", counts[name], name)
	}
	for _, name := range slices.Sorted(maps.Keys(c.figures)) {
		fmt.Printf("%10v  %s\n", c.figures[name].Round(time.Millisecond), name)
	}
	for _, promise := range slices.Sorted(maps.Keys(c.findings)) {
		found := c.findings[promise]
		fmt.Printf("BROKEN %s, %d times:\n  %s\n", promise, len(found), strings.Join(found[:min(len(found), 4)], "\n  "))
	}
	if len(c.findings) > 0 {
		return nil, fmt.Errorf("%d promises were broken", len(c.findings))
	}
	return counts, nil
}

// judge fails if a record breaks a promise, or is too thin to prove anything.
func judge(ops []op) error {
	counts, err := check(ops).report()
	if err != nil {
		return err
	}
	if counts[kindReadBack] == 0 || counts["append"] == 0 {
		return fmt.Errorf("the record proves nothing: it lacks appends or the read-back")
	}
	if counts["append with a key"] == 0 || counts["append, resent by its producer"] == 0 {
		return fmt.Errorf("the record proves nothing about gRPC: no append with a key, or no resent one, succeeded")
	}
	fmt.Println("every promise was kept")
	return nil
}

func label(o *op) string {
	name := o.Kind
	if o.Kind == kindWrite {
		if name = "registry write"; o.Entries[0].Type == client.Appended {
			name = "append"
		}
		switch {
		case o.Token != "":
			name += " with a token"
		case o.Reused:
			name += " with another's key"
		case o.Key != "":
			name += " with a key"
		case o.Resent:
			name += ", resent by its producer"
		}
	}
	switch {
	case o.Partial:
		return name + ", marked partial"
	case o.ok():
		return name
	case o.Cause != "":
		return name + ": " + o.Cause
	case o.Refused:
		return name + ": refused"
	}
	return name + ": no answer"
}
