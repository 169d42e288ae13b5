package report

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// This file reads the nodes' logs, which earlier releases write in the same words.

const (
	logListening = "listening"
	logSuspected = "suspecting a node"
	logEnded     = "ended epochs"
	// logPrecision is what a log's times are rounded down to.
	logPrecision = time.Millisecond
	// Two nodes that log the end of a shard's epoch within sameChange were rivals for one change.
	sameChange = 100 * time.Millisecond
)

// Logged is a line of the log of the node with the index Node.
type Logged struct {
	Node       int
	At         time.Duration
	Message    string
	Attributes map[string]string
}

func (l Logged) shards() []string { return strings.Fields(strings.Trim(l.Attributes["shards"], "[]")) }

// AddLogged takes the lines of all the nodes, in order of time.
func (c *Collector) AddLogged(lines []Logged) { c.logged = lines }

// addLogged adds the events' logged steps, and the false alarms between two times.
func (r *Report) addLogged(lines []Logged, from, to time.Duration) {
	for i := range r.Events {
		r.Events[i].addLogged(lines)
	}
	// Otherwise the logs have another format, or a level that leaves out the changes of epoch.
	if slices.ContainsFunc(lines, func(l Logged) bool { return l.Message == logListening }) {
		r.FalseAlarms = new(r.countFalseAlarms(lines, from, to))
	}
}

func (e *Event) addLogged(lines []Logged) {
	if len(e.Nodes) == 0 {
		return
	}
	times := map[string][]time.Duration{}
	for _, l := range lines {
		if since := l.At - e.StruckAt; since > -logPrecision && since < StepsSpan {
			times[l.Message] = append(times[l.Message], since)
		}
	}
	for _, message := range slices.Sorted(maps.Keys(times)) {
		e.AddStep("log: "+message, times[message]...)
	}
}

func (e *Event) struck(node int) bool {
	return slices.ContainsFunc(e.Nodes, func(s Struck) bool { return s.Node == node })
}

// touched reports whether any event had struck a node by some time.
func (r *Report) touched(node int, at time.Duration) bool {
	return slices.ContainsFunc(r.Events, func(e Event) bool { return e.StruckAt-logPrecision < at && e.struck(node) })
}

// countFalseAlarms counts the epochs that were ended for the silence of a node which no event had touched. It leaves out
// what a touched node logs: one that is cut off suspects all the others, and takes any change for the end of its own recovery.
func (r *Report) countFalseAlarms(lines []Logged, from, to time.Duration) (count int) {
	lastSuspected := map[int]string{} // By the node that suspected it.
	countedAt := map[string]time.Duration{}
	for _, l := range lines {
		if l.Message == logSuspected {
			lastSuspected[l.Node] = l.Attributes["peer"]
		}
		if l.Message != logEnded || l.At < from || l.At >= to || r.touched(l.Node, l.At) {
			continue
		}
		var suspect string
		switch l.Attributes["reason"] {
		case shardmap.WriterUnreachable.String():
			suspect = l.Attributes["writer"]
		case shardmap.FollowerFailed.String(): // The line doesn't name it.
			suspect = lastSuspected[l.Node]
		}
		if suspect == "" || r.touched(slices.Index(r.Nodes, suspect), l.At) {
			continue
		}
		for _, shard := range l.shards() {
			if last, counted := countedAt[shard]; !counted || l.At-last >= sameChange {
				countedAt[shard] = l.At
				count++
			}
		}
	}
	return count
}
