package timers

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/machine"
)

// A table has the committed timers: each entry, and each place. The zero table is empty, and takes no memory.
type table struct {
	byName, byTime sortedSet
	used           fairshare.Account
	// bytes is the size of the entries.
	bytes int
}

// A place is a timer's in the order of firing: its time, in timeBytes and big-endian, and its key.
type place string

// timeBytes reach beyond api.LatestTimerMs and any delay from then.
const timeBytes = 7

func placeOf(atMs int64, key string) place {
	var time [8]byte
	binary.BigEndian.PutUint64(time[:], uint64(max(atMs, 0)))
	return place(string(time[8-timeBytes:]) + key)
}

// timeOf returns that of a place, or 0 for none.
func timeOf[Place ~string | ~[]byte](p Place) (atMs int64) {
	for i := range min(timeBytes, len(p)) {
		atMs = atMs<<8 | int64(p[i])
	}
	return atMs
}

func (p place) key() string { return string(p[timeBytes:]) }

// Len returns how many timers are pending.
func (t *table) Len() int { return t.byName.len }

// Bytes returns about how much of a checkpoint they take.
func (t *table) Bytes() int { return t.bytes }

// under yields in order the entries that have a prefix, and are not below start.
func (t *table) under(prefix, start string) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for e := range t.byName.from(max(prefix, start)) {
			if len(e) < len(prefix) || string(e[:len(prefix)]) != prefix || !yield(entry(e)) {
				return
			}
		}
	}
}

// find returns the timer with a key, or "".
func (t *table) find(key string) entry {
	for e := range t.byName.from(key) {
		if len(e) > len(key) && e[len(key)] == 0 && string(e[:len(key)]) == key {
			return entry(e)
		}
		break
	}
	return ""
}

// allOf returns a stream's timers.
func (t *table) allOf(stream string) []entry { return slices.Collect(t.under(stream+" ", "")) }

// add takes a timer whose key the table lacks, and returns its place.
func (t *table) add(e entry) place {
	timer := e.decode()
	p := placeOf(timer.AtMs, e.key())
	t.byName.add(string(e))
	t.byTime.add(string(p))
	t.bytes += len(e)
	machine.Exchange(&t.used, machine.Charge{}, timer.charge())
	return p
}

// remove takes one that the table has, or "".
func (t *table) remove(e entry) {
	if e == "" {
		return
	}
	timer := e.decode()
	t.byName.remove(string(e))
	t.byTime.remove(string(placeOf(timer.AtMs, e.key())))
	t.bytes -= len(e)
	machine.Exchange(&t.used, timer.charge(), machine.Charge{})
}

// DueBy returns how many timers have a time of at most unixMs, and the earliest of those times.
func (t *table) DueBy(unixMs int64) (n int, earliestMs int64) {
	for p := range t.byTime.from("") {
		atMs := timeOf(p)
		if atMs > unixMs {
			break
		}
		earliestMs = cmp.Or(earliestMs, atMs)
		n++
	}
	return n, earliestMs
}
