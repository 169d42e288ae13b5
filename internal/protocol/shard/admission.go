package shard

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/auth"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/operation"
	"github.com/harborline/tideline/internal/protocol/registry"
)

// An admissionCheck judges a write that is not a retry. It may charge the write to a budget,
// but it neither answers nor appends: shard.write acts on its verdict.
type admissionCheck func(*shard, *write) verdict

// admission has the checks of a new write, in order. The first that doesn't admit it decides.
// resources is the part that a refusal must pass too, since that is a record like any other.
// eventChecks is the part that a timer's event must pass after checkTarget. That has no session.
var admission, resources, eventChecks []admissionCheck

func init() { // A check can handle its request again, so these can't be initializers.
	resources = []admissionCheck{(*shard).checkBacklog, (*shard).checkDisks}
	eventChecks = []admissionCheck{(*shard).checkDisks, (*shard).checkLimit, (*shard).checkQuota}
	admission = []admissionCheck{
		(*shard).checkToken,
		(*shard).checkLoss,
		(*shard).checkDedupRoom,
		(*shard).checkKey, // Before the rest, so that a repeat gets its first answer whatever has changed since.
		(*shard).checkFinish,
		(*shard).checkFence,
		(*shard).checkUnconfirmed,
		(*shard).checkTarget,
		(*shard).checkBacklog,
		(*shard).checkDisks,
		(*shard).checkLimit,
		(*shard).checkHead, // Late, because it may hold the write in memory.
		(*shard).checkQuotaTrim,
		(*shard).checkQuota, // Last, so that only what is stored is charged.
	}
}

// A verdict says what becomes of a write. It has at most one of a code, a refusal and handleAgain.
// With a fifth field, Go would no longer keep it in registers.
type verdict struct {
	// code turns this attempt away, with message. Nothing is numbered.
	code    api.Code
	message string
	// refusal is numbered in the write's place, which makes it final for every attempt.
	refusal byte
	then    sequel
}

type sequel uint8

const (
	// sayNext has the answer with a code say how far the shard has been applied.
	sayNext sequel = iota + 1
	// sayQuota and sayRate have it say which limit of a namespace is reached.
	sayQuota
	sayRate
	// sayStopped has it say that an operator has stopped all writes.
	sayStopped
	// handleAgain says that the check has arranged for the request to be handled again.
	handleAgain
)

var admitted verdict

func turnAway(code api.Code, message string) verdict { return verdict{code: code, message: message} }

func refuse(code api.Code) verdict { return verdict{refusal: byte(code)} }

func (s *shard) firstVerdict(checks []admissionCheck, w *write) verdict {
	for _, check := range checks {
		if v := check(s, w); v.code != api.Code_OK || v.refusal != 0 || v.then != 0 {
			return v
		}
	}
	return admitted
}

// admit returns the verdict on a new write. A refusal holds no events, so a repeat
// gets its first answer even while events are pushed back, as on a full disk.
func (s *shard) admit(w *write) verdict {
	v := s.firstVerdict(admission, w)
	if v.refusal == 0 {
		return v
	}
	if w.repeatsStored && w.Fence != nil && s.set.host.Map.Finish.RefusesWrites() {
		return turnAway(api.Code_RETRY, WritesStopped) // The repeat could raise the fence.
	}
	given := *w
	defer func() { *w = given }()
	w.Write.Write, w.machine, w.priority = &api.Write{Name: w.Name}, nil, operation.Changes
	if noRoom := s.firstVerdict(resources, w); noRoom != admitted {
		return noRoom
	}
	return v
}

// checkLoss holds back a write that would be unsure, and whose outcome would then be unknown for good,
// or that would be numbered below the floor.
func (s *shard) checkLoss(*write) verdict {
	if s.WillEndOnAGuess() {
		return turnAway(api.Code_RETRY, "the shard is about to go on after a loss")
	}
	if s.Info().SkipTo != 0 {
		return turnAway(api.Code_RETRY, "the shard is about to go on at higher offsets")
	}
	return admitted
}

func (s *shard) checkDedupRoom(w *write) verdict {
	if !s.Dedup().HasRoom(w.attempt()) {
		return turnAway(api.Code_RETRY, "the shard has too many writes whose answers have not been heard")
	}
	return admitted
}

func (s *shard) checkFence(w *write) verdict {
	if w.Fence == nil {
		return admitted
	}
	code := s.fences.Check(w.Write)
	if code == api.Code_FENCED {
		s.set.host.Count(coverage.Fenced)
	}
	return refuse(code)
}

// registryBacklog is how far past the limit on pending writes the registry may go.
const registryBacklog = 2

const needsOtherReplicas = "the shard needs other replicas before it can take the write"

// checkBacklog is backpressure. It turns events away first, so that the registry goes on under overload.
func (s *shard) checkBacklog(w *write) verdict {
	return s.roomFor(w.SizeVT(), w.priority == operation.Appends)
}

func (s *shard) roomFor(bytes int, events bool) verdict {
	switch backlog := s.Backlog(bytes); {
	case backlog < 1, backlog < registryBacklog && !events:
		return admitted
	case !s.HasFollower():
		// BUSY would make the client hold back its writes to the node's other shards.
		return s.pushBack(api.Code_RETRY, needsOtherReplicas)
	}
	s.set.sessions.RationForMemory()
	return s.pushBack(api.Code_BUSY, "the node has too many uncommitted writes")
}

// pushBack is turnAway for want of memory or disk.
func (s *shard) pushBack(code api.Code, message string) verdict {
	s.set.host.Count(coverage.PushedBack)
	return turnAway(code, message)
}

// checkToken turns a write away unless its token may have one numbered.
// Afterwards it is too late: a follower must take a record to take any later one, whatever it knows.
func (s *shard) checkToken(w *write) verdict {
	switch {
	case w.session.TokenIsRevoked():
		return turnAway(api.Code_DENIED, auth.TokenRevoked)
	case w.session.TokenIsStale(): // The write may have been parked since it arrived.
		return turnAway(api.Code_RETRY, auth.TokensStale)
	case w.Register != nil || w.Update != nil || w.Deregister != nil:
		return s.checkMembership(w)
	}
	return admitted
}

// WritesStopped is the message of what is refused while the archive is finished.
const WritesStopped = "`tideline archive finish` has stopped all writes, until `tideline archive resume`"

// checkFinish lets only the registry go on while the archive is finished, since no restore has that. See shardmap/finish.go.
// A write that only confirms changes nothing, and no member could join a group without one.
func (s *shard) checkFinish(w *write) verdict {
	if s.set.host.Map.Finish.RefusesWrites() && w.op.Machine != registry.Definition && !w.confirms() {
		return verdict{code: api.Code_FULL, message: WritesStopped, then: sayStopped}
	}
	return admitted
}
