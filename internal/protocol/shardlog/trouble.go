package shardlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file is what the log tells an operator.

// Losses returns what this node has found no copy of, and the epochs that it
// can't close because too many of their disks are lost.
func (l *Log) Losses() (losses []shardmap.Loss) {
	losses = l.History.Losses()
	for _, s := range l.recovering {
		if s.stalled() && len(s.awaited()) == 0 {
			known, _ := s.chooseEnd()
			losses = append(losses, shardmap.Loss{Shard: s.ID, Epoch: s.segment.Epoch, Range: record.Range{From: known.To}})
		}
	}
	return losses
}

// ConfirmLosses asks every member again, since a disk may have read a file after all. It then
// calls done, perhaps at once, with those of the losses that are still real, unless there are none.
// It does nothing while an earlier call awaits answers, or a slow member would be asked again with each retry.
func (l *Log) ConfirmLosses(losses []shardmap.Loss, done func([]shardmap.Loss)) {
	if l.unconfirmed > 0 {
		return
	}
	var confirmed []shardmap.Loss
	l.unconfirmed = len(losses)
	for _, loss := range losses {
		withState := l.History.TakesStateAlong(loss)
		stateTo := l.shards[loss.Shard].History.StateLostWith(loss)
		l.confirmLoss(loss, func(gone bool) {
			if gone {
				loss.WithState, loss.StateTo = withState, stateTo
				confirmed = append(confirmed, loss)
			}
			if l.unconfirmed--; l.unconfirmed == 0 && len(confirmed) > 0 {
				done(confirmed)
			}
		})
	}
}

func (l *Log) confirmLoss(loss shardmap.Loss, done func(gone bool)) {
	s := l.shards[loss.Shard]
	switch in, seen := l.History.LostIn(loss); {
	case !seen:
		done(loss.Epoch != 0) // An epoch's unknown end is not remembered, but worked out each time.
	case in == 0:
		s.History.FindCheckpoint(s.checkpointFrom(s.Horizon()), func(err error) {
			hasOwn := s.state.unusableOwn == nil && l.Disk.Checkpointed(s.ID) > loss.Range.From
			if errors.Is(err, history.ErrNowhere) && s.state.applied <= loss.Range.From && !hasOwn && !s.awaitsReclaim() {
				s.History.ConfirmLostStray(loss, done)
			} else {
				done(false)
			}
		})
	default:
		s.History.ConfirmLoss(in, loss.Range, done)
	}
}

// stalled reports whether this node is recovering the shard and can't yet choose an end.
func (s *Shard) stalled() bool {
	if s.recovery == nil {
		return false
	}
	_, evidence := s.chooseEnd()
	return !s.mayEnd(evidence) || len(s.awaitedSurvivors()) > 0
}

// awaited returns the addresses of the replicas and survivors that haven't answered the seal.
func (s *Shard) awaited() (addrs []string) {
	for _, r := range s.segment.Replicas {
		if s.log.Map.Has(r.Node) && replyOf(s.recovery.answers, r.Node) == nil {
			addrs = append(addrs, s.log.Map.Addr(r.Node))
		}
	}
	for _, node := range s.awaitedSurvivors() {
		addrs = append(addrs, s.log.Map.Addr(node))
	}
	return addrs
}

// Rejoining reports whether some open epoch still names an earlier boot of this
// node. If another of its replicas went down now, the shard would wait for it.
func (l *Log) Rejoining() bool {
	return slices.ContainsFunc(l.shards, func(s *Shard) bool {
		_, named := s.segment.On(l.ID())
		return named && !s.isReplica
	})
}

// SharesEpochWithAbsentNode reports whether some open epoch has three replicas, of
// which this node is one and another is out of reach or stuck. If this node restarted now, the
// third could not end that epoch without the absent one.
func (l *Log) SharesEpochWithAbsentNode() bool {
	absent := func(r shardmap.Replica) bool {
		m := l.detector.View().Member(r.Node)
		return !m.Reachable || m.Fault == health.Stuck
	}
	return slices.ContainsFunc(l.shards, func(s *Shard) bool {
		return s.isReplica && len(s.segment.Replicas) == shardmap.Copies && slices.ContainsFunc(s.segment.Replicas, absent)
	})
}

// waiting returns the shards that have been down for a while for want of a replica's reply.
func (l *Log) waiting() (shards []*Shard) {
	for _, s := range l.recovering {
		if s.stalled() && len(s.awaited()) > 0 && l.Now()-s.recovery.began > timing.ReportWaitAfter {
			shards = append(shards, s)
		}
	}
	return shards
}

// awaitedBy returns the addresses of the replicas that any of the shards waits for.
func awaitedBy(shards []*Shard) (addrs []string) {
	for _, s := range shards {
		addrs = append(addrs, s.awaited()...)
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// vouchingHelps reports whether a stalled recovery could choose an end if an operator
// vouched for the disks of the replicas that have replied.
func (s *Shard) vouchingHelps() bool {
	replies := slices.Clone(s.recovery.answers)
	for i := range replies {
		replies[i].Trusted = !replies[i].Damaged
	}
	_, evidence := ChooseEnd(s.segment, s.Info().Committed(), replies, s.log.Map.Has)
	return evidence.Sufficient() && len(s.awaitedSurvivors()) == 0
}

// VouchableWait returns the absent nodes that shards wait for, if an operator could
// end that wait by vouching for the disks of the nodes that are running.
func (l *Log) VouchableWait() []string {
	return awaitedBy(slices.DeleteFunc(l.waiting(), func(s *Shard) bool { return !s.vouchingHelps() }))
}

// Problems says which shards are down, for whom they wait, and what to do.
func (l *Log) Problems() (problems []*api.Problem) {
	if waiting := l.waiting(); len(waiting) > 0 {
		problem := fmt.Sprintf("%d shards are down, waiting for %s, which may hold acknowledged records: %s",
			len(waiting), strings.Join(awaitedBy(waiting), " or "), host.StartAdvice)
		if slices.ContainsFunc(waiting, (*Shard).vouchingHelps) {
			problem += ". Or go on without it by `tideline vouch`"
		}
		problems = api.ProblemShardsDown.Each(problem)
	}
	problems = slices.Concat(problems, api.ProblemShardsDown.Each(l.catchUpProblem()),
		api.ProblemDiskLow.Each(l.History.RepairProblem()), api.ProblemCheckpointUnusable.Each(l.checkpointProblem()))
	for _, loss := range l.Losses() {
		what := fmt.Sprintf("every copy of offsets %d to %d is gone", loss.Range.From, loss.Range.To-1)
		if loss.Epoch != 0 {
			what = fmt.Sprintf("too many disks of epoch %d are lost or damaged, and with them any records from offset %d on", loss.Epoch, loss.Range.From)
		}
		problems = append(problems, api.ProblemRecordsLost.Newf("shard %d: %s: to go on without them, run `tideline accept-loss`", loss.Shard, what))
	}
	return problems
}

// unusableCheckpoint returns why a checkpoint that the shard depends on can't be decoded, or nil.
func (s *Shard) unusableCheckpoint() error {
	return cmp.Or(s.state.unusableOwn, s.state.unusableFetched)
}

// HasUnusableCheckpoint reports whether some shard has met a checkpoint that it
// can't decode, and has yet to get its state in another way. Other nodes may then
// hold that state only in memory, so restarting them could destroy it.
func (l *Log) HasUnusableCheckpoint() bool {
	return slices.ContainsFunc(l.shards, func(s *Shard) bool { return s.unusableCheckpoint() != nil })
}

func (l *Log) checkpointProblem() string {
	var affected []*Shard
	for _, s := range l.shards {
		if s.unusableCheckpoint() != nil {
			affected = append(affected, s)
		}
	}
	if len(affected) == 0 {
		return ""
	}
	first := affected[0]
	return fmt.Sprintf("%d shards have a checkpoint that can't be used (shard %d: %v): don't stop another node,"+
		" and if no peer can supply the state, run the release that wrote the checkpoint", len(affected), first.ID, first.unusableCheckpoint())
}

// catchUpProblem names the absent nodes that new writers need their state from.
func (l *Log) catchUpProblem() string {
	var waiting int
	for _, s := range l.shards {
		if s.writer != nil && !s.caughtUp && errors.Is(s.state.stalled, history.ErrUnavailable) {
			waiting++
		}
	}
	var absent []string
	for _, member := range l.Map.Members {
		if !l.detector.View().Reachable(member.ID) {
			absent = append(absent, member.Addr)
		}
	}
	if waiting == 0 || len(absent) == 0 {
		return ""
	}
	return fmt.Sprintf("%d shards are down, waiting for %s, since no other node has their history: %s",
		waiting, strings.Join(absent, " or "), host.StartAdvice)
}
