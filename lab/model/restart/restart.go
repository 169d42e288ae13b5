// Package restart models the epoch store's restart check (protocol/epochstore/check.go),
// and as much of Raft as the check must protect. It shows that a node which restarts on an
// old copy of its disk causes neither two leaders in a term nor the loss of a committed entry.
//
// Read check.go for the rule, faults.go for what it is up against, and searches.go for
// what has been searched. raft.go is plain Raft, with changes of one voter at a time that
// take effect when they are applied, and one more way to commit a demotion (see staying).
//
// A search also stands for a history that a recovery has begun (epochstore/history.go), with two voters
// or three. A disk from before that is an old copy that holds nothing, and a node of another history is silent.
//
// There are no messages. A vote or an acknowledgement is noted by its collector when it is
// sent, and is counted at any later time, or never. A follower may take any prefix of any
// leader's log at any time, even if that leader is long dead. That covers messages that are
// lost, late, repeated or reordered. Where the model is simpler than the code, it allows
// more than the code does, except as journal/modelling-the-restart-check.md says.
package restart

import (
	"errors"

	"github.com/harborline/tideline/lab/model"
)

// A world says how a search begins, how much may happen in it, and which rules are broken.
type world struct {
	// The first of the nodes are the voters, and node a leads them in term 1.
	nodes, voters int
	// departed is how many of the last nodes were voters once, with a and in the place of
	// the others. They were removed long ago, but an old disk may still name them.
	departed int
	// terms is the highest term.
	terms term
	// learnersIdle keeps a learner from doing anything until some log promotes it.
	learnersIdle bool
	// farewells lets a voter stop in good order, and vouching lets an operator end a check.
	farewells, vouching bool
	// proofs lets a process crash while its machine stays up.
	proofs bool
	// slack is how many terms a fence skips. Any number is meant to be safe, and the code has a large one.
	slack term
	// retiring lets an operator remove a node whose disk is sound, and start an empty one at its address.
	retiring bool
	// moving lets the nodes move to new addresses together, at any time.
	moving bool

	budget
	flaws flaw
}

// A budget says how many more times each thing may happen.
type budget struct {
	candidacies uint8
	// changes of the voters, and writes of other entries besides each leader's empty one
	changes, writes uint8
	// restarts on a good disk, rollbacks to an old copy, and losses of a disk
	restarts, rollbacks, losses uint8
	// moves to another machine after a crash. The node may go back, which is a rollback.
	moves uint8
	// lateAnswers arrive after a later answer from the same node.
	lateAnswers uint8
}

// A flaw breaks one rule on purpose. The real protocol has none.
type flaw uint32

const (
	// skipsCheck has a restarted node take part at once.
	skipsCheck flaw = 1 << iota
	// electsAnyLog has it vote without regard to the logs in the answers.
	electsAnyLog
	// noFence has it ask only once, and start one term after the highest that it heard.
	noFence
	// noSecondRound has it set a fence, but go by the answers from before that.
	noSecondRound
	// startsAtFence has it start in the term of its fence, and not in the next.
	startsAtFence
	// takesLateAnswers lets an answer to the first round replace one to the second.
	takesLateAnswers
	// ignoresPromotions has it ask only the voters of its map, even if those are two.
	ignoresPromotions
	// awaitsAllPromotions has it wait for any pending voter. This was tried in place of the fence.
	awaitsAllPromotions
	// passesAlone lets empty disks stand for so many voters that the rest are no quorum.
	passesAlone
	// preVotesMoveNobody leaves those who grant a pre-vote in their own terms.
	preVotesMoveNobody
	// countsStalePreVotes lets a candidate count the pre-votes for its previous candidacy.
	countsStalePreVotes
	// newcomerCountsAsStaying lets a demotion be committed by two voters, of which one has only just been promoted.
	newcomerCountsAsStaying
	// rebuildsAlone begins with a map of one voter, as a lone survivor would if it ran an epoch store.
	rebuildsAlone
	// retiresUnheard lets a node be removed while an absent member may still take it for a voter.
	retiresUnheard
	// movesWithMajority lets the nodes move together though a voter has not answered.
	movesWithMajority

	// keepsFarewellForever has a keeper give a farewell to every later boot.
	keepsFarewellForever
	// takesLateFarewells has a keeper take a farewell however late it arrives.
	takesLateFarewells
	// ignoresFarewellLog has a node vote for a log that is older than its farewell.
	ignoresFarewellLog
	// twoKeepers has a voter leave its farewell with both others.
	twoKeepers

	// provesOldDisks lets a note match an old copy of the disk.
	provesOldDisks
	// confirmsFromAnyTerm takes a matching note for enough, though a copy may have run elsewhere.
	confirmsFromAnyTerm
	// provesByAnyMap lets a voter confirm a proof though it may have been promoted after a fence.
	provesByAnyMap
	// fenceWithoutSlack has a fence skip no terms, though a proof allows for some.
	fenceWithoutSlack
	// notesWhileBehind has a node note a term before it has caught up.
	notesWhileBehind
	// notesLeaderlessTerms has it note a term that it may be alone in.
	notesLeaderlessTerms
	// notesPastFarewells keeps the term in the note of a node that has left a farewell.
	notesPastFarewells

	// vouchesForOldDisks and vouchesPastRunningNodes are an operator's mistakes.
	vouchesForOldDisks
	vouchesPastRunningNodes
	// vouchesForCopies has an operator vouch for a copy, while the original is still on its machine.
	vouchesForCopies
	// badDisksOverlap lets a disk go bad before the last has been repaired.
	badDisksOverlap
	// repairSkipsStaleNodes takes a lost disk for repaired while some node still takes it for a voter.
	repairSkipsStaleNodes
)

func (w *world) has(f flaw) bool { return w.flaws&f != 0 }

// A violation is a broken promise. It is noted in the state by the step that breaks it.
type violation uint8

const (
	twoLeaders violation = iota + 1
	lostEntry
)

var violations = [...]error{
	twoLeaders: errors.New("two nodes have led the same term"),
	lostEntry:  errors.New("a leader lacks an entry that was committed in an earlier term"),
}

func (w world) explore() model.Result {
	return model.Model[state]{
		Initial:   w.initial(),
		Next:      func(from state, steps *model.Steps[state]) { (&stepper{&w, &from, steps}).all() },
		Invariant: func(s state) error { return violations[s.violation] },
		Canonical: w.canonical,
	}.Explore()
}

func (w *world) initial() state {
	s := state{budget: w.budget}
	first := &s.reigns[1]
	departed := firstNodes(w.nodes) &^ firstNodes(w.nodes-w.departed)
	if departed != 0 {
		first.log[0] = newEntry(1, departed.with(0))
		first.length, first.commit = 1, 1
	}
	first.log[first.length] = newEntry(1, firstNodes(w.voters))
	for n := range id(w.nodes) {
		s.nodes[n] = node{term: 1, voted: true, last: first.log.endAt(first.length), applied: first.commit}
		if departed.has(n) {
			s.nodes[n] = goneNode
		}
	}
	s.nodes[0].role = leader
	return s
}

// A stepper lists the steps from one state. Each of its methods copies the state, changes
// the copy, and adds that.
type stepper struct {
	*world
	from  *state
	steps *model.Steps[state]
}

func (m *stepper) all() {
	for n := range m.members().each {
		p := &m.from.nodes[n]
		if p.stage == gone {
			continue
		}
		if p.stage != checking {
			m.stand(n)
			m.vote(n)
			m.win(n)
			m.propose(n)
			m.commit(n)
			m.acknowledge(n)
			m.learnCommit(n)
		}
		if p.stage != running {
			m.hearOfMap(n)
			m.hearAnswer(n)
			m.hearLateAnswer(n)
			m.setFence(n)
			m.pass(n)
			m.prove(n)
			m.vouch(n)
		}
		m.restart(n)
		m.loseDisk(n)
		m.retire(n)
		m.moveTogether(n)
		m.deliverLateFarewell(n)
	}
}

// members returns the nodes that may take a step.
func (m *stepper) members() set {
	if !m.learnersIdle {
		return firstNodes(m.nodes)
	}
	var named set
	for t := range m.from.reigns {
		for _, e := range m.from.reigns[t].log {
			named |= e.voters()
		}
	}
	return named
}

// add notes a step, unless no violation can follow from it.
func (m *stepper) add(next *state, format string, args ...any) {
	for n := range id(m.nodes) {
		m.catchUp(next, n)
	}
	if next.violation != 0 || m.moving || next.isContested() {
		m.steps.Add(*next, format, args...)
	}
}

// isContested reports whether anyone could yet win an election, or commit behind a later leader's back.
func (s *state) isContested() bool {
	if s.candidacies > 0 {
		return true
	}
	for n := range s.nodes {
		if p := &s.nodes[n]; p.role == candidate || p.role == leader && p.term < s.lastLedTerm() {
			return true
		}
	}
	return false
}
