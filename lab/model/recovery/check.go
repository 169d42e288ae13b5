package recovery

import (
	"errors"
	"fmt"
)

// A violation is a step that breaks a promise, whatever state it leads to.
type violation uint8

const (
	positionReused violation = iota + 1
	offsetReused
	operatorNeeded
	endMoved
	twoNextEpochs
)

var violations = [...]error{
	positionReused: errors.New("two records were written at one position"),
	offsetReused:   errors.New("clients were told of two records at one offset"),
	operatorNeeded: errors.New("the epoch can't close unless an operator accepts a loss"),
	endMoved:       errors.New("the map has closed an epoch at another offset than its handover did"),
	twoNextEpochs:  errors.New("the followers may begin another epoch than the map or the writer does"),
}

// check holds each record that a client may know of to the promises: it keeps its
// position, it is on two disks unless one is bad, and no read of its offset gets another.
func (m *shard) check(s state) error {
	if s.broken != 0 {
		return violations[s.broken]
	}
	for o, e := range s.promised {
		if e == 0 {
			continue
		}
		p := position{e, offset(o)}
		switch copies := s.copies(p); {
		case s.locate(p.offset) != e:
			return fmt.Errorf("clients were told of %v, but the map gives its offset to epoch %d", p, s.locate(p.offset))
		case copies == 0:
			return fmt.Errorf("clients were told of %v, but no good disk has it", p)
		case copies == 1 && s.spoiledIn == 0:
			return fmt.Errorf("clients were told of %v, but only one disk has it, and none is being repaired", p)
		}
		if err := s.checkIndexes(p); err != nil {
			return err
		}
		for n := range nodeID(m.nodes) {
			if stray := m.read(&s, n, p.offset) &^ only(p); stray != 0 {
				return fmt.Errorf("clients were told of %v, but a read from %v gets %v", p, n, stray.first())
			}
		}
	}
	return nil
}

// copies counts the good disks that have synced a record.
func (s *state) copies(p position) (copies int) {
	for n := range s.nodes {
		if node := &s.nodes[n]; !node.bad && !node.removed && node.disk.has(p) {
			copies++
		}
	}
	return copies
}

// read returns what a node may answer when it is asked for a committed offset. A
// reader names the epoch too, so records past a closed end stay on disks unseen.
func (m *shard) read(s *state, n nodeID, o offset) (answers records) {
	for p := range (s.nodes[n].disk | s.nodes[n].queued).all() {
		if p.offset == o && (p.epoch == s.locate(o) || m.mutant == readIgnoresEpoch) {
			answers |= only(p)
		}
	}
	return answers
}
