// Package recovery is an exhaustive model of one shard's replication and recovery:
// rules 1, 2 and 4 to 9 of ARCHITECTURE.md. It chooses each end by shardlog.ChooseEnd itself.
//
//	state.go      what the nodes, their disks and the map hold
//	replicate.go  append, sync, acknowledge, commit
//	recover.go    seal, reply, copy, close
//	handover.go   plan the next epoch, and begin it before the map has the close
//	takeover.go   have the followers agree on an end, and do the same
//	reply.go      the answers to a seal
//	decide.go     the ends that they allow
//	index.go      checkpoints, and the map's forgetting of old epochs
//	faults.go     restarts, bad disks, repair
//	check.go      the promises
//	mutants.go    the rules that a search can break on purpose
//	searches.go   the searches, with their bounds
//
// The model lets more happen than the code does wherever that makes a state smaller:
//
//   - A message is sent as soon as it could be, and is never used up. So it may arrive
//     at any later time, any number of times, or not at all.
//   - A recovery has no state. An epoch may close on any choice among the replies that
//     were ever sent, which covers any number of rivals, on any nodes and boots.
//   - The map is a linearizable register, which the epoch store must provide. No node
//     need ever learn of a close, so a replica goes on in its epoch until it is sealed.
//   - A boot has no number. A replica is under the boot that its epoch names, or it has
//     restarted, so there is no bound on restarts.
//   - A bad disk counts as having lost everything, and yet may report any part of what
//     was written to it, differently each time.
package recovery

import (
	"sync"

	"github.com/harborline/tideline/lab/model"
)

// A config bounds a search, and may break one rule.
type config struct {
	nodes int
	// epochs is how many epochs take records. Each of them may be closed.
	epochs epoch
	// appends is how many records are written in all epochs together.
	appends int
	// badDisks is how many disks go bad. Each waits for the repair of the one before.
	badDisks uint8
	// forgets lets the map forget closed epochs.
	forgets bool
	// handovers lets the map plan epochs, and writers begin them.
	handovers bool
	// takeovers lets the two followers of an epoch end it between themselves.
	takeovers bool
	// regrants lets the writer replace the witness of a takeover once in each epoch.
	regrants bool
	mutant   mutant
}

// A shard is the model within one config.
type shard struct {
	config
	// decided remembers the outcomes of each inquiry, since millions of states share one.
	decided sync.Map
}

type steps = model.Steps[state]

func (c config) explore() model.Result {
	m := &shard{config: c}
	return model.Model[state]{Next: m.next, Invariant: m.check, Canonical: canonical}.Explore()
}

func (m *shard) next(s state, out *steps) {
	if s.open == 0 {
		m.openNext(s, 0, "the shard is founded", out)
		return
	}
	for n := range nodeID(m.nodes) {
		for e := epoch(1); e <= min(s.latest(), m.epochs); e++ {
			m.write(s, n, e, out)
			m.take(s, n, e, out)
			m.commit(s, n, e, out)
		}
		m.sync(s, n, out)
		m.seal(s, n, out)
		m.handOver(s, n, out)
		m.restart(s, n, out)
		m.spoilDisk(s, n, out)
		m.remove(s, n, out)
		m.repair(s, n, out)
		m.checkpoint(s, n, out)
	}
	m.agree(s, out)
	m.recover(s, out)
	m.plan(s, out)
	m.recordHandover(s, out)
	m.forgetEpoch(s, out)
}

// settle ends every step. It sends the messages that have become due, and
// forgets what can no longer matter, so that more states are equal.
func (m *shard) settle(s state) state {
	for n := range nodeID(m.nodes) {
		m.acknowledge(&s, n)
		m.confirm(&s, n)
		m.reply(&s, n)
	}
	for e := epoch(1); e <= min(s.latest(), m.epochs); e++ {
		m.forget(&s, e)
	}
	return s
}

// forget drops the acknowledgements that no writer is left to count, and the
// replicas of a closed epoch that will never act in it again.
func (m *shard) forget(s *state, e epoch) {
	hasWriter := false
	for n := range s.nodes {
		r := s.nodes[n].in(e)
		finished := !m.active(*r) && !m.resumes(*r)
		if finished && e < s.open {
			*r = replica{acked: r.acked}
		}
		hasWriter = hasWriter || (r.role == writer && !finished)
	}
	if hasWriter {
		return
	}
	for n := range s.nodes {
		s.nodes[n].in(e).acked = 0
	}
}
