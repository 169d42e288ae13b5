package auth

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A node's right to accept tokens is a lease. A node that is paused or cut off can't hear of
// a revocation, so its lease lapses, and a revocation waits that out.
//
//   - A revocation is established once half of the members and most of the voters know of it.
//   - A node keeps asking others which tokens they know to be revoked. Answers from most members, or from
//     most voters, include every revocation that was established before it asked. So does the answer of one
//     node that has a lease itself, less the age of that lease.
//   - It accepts tokens for timing.TokenTrust after such a question.
//   - So a revocation is enforced timing.RevocationWait after it is established, or as soon as all members know of it.
//
// Members that are cut off don't count those that join meanwhile. So until a new member is introduced
// to half of the older ones (shardmap/introduced.go), a revocation needs half of those as well.
// A removed or replaced node may run on, and is never asked. So it counts as one that doesn't know until its removal
// is announced, and every later revocation takes the whole wait.
//
// If most members have died, no half can be told of their removal, and they look just like most members that run on
// beyond a cut. So most members renew a lease only for timing.VoterTrust after most voters have, and a change
// of members that most voters have known for timing.VoterWait counts as introduced and announced.
//
// lab/model/authority has a model of these rules. Change that first.
//
// How many revocations a node knows of is counted as access.Tokens.Spent, which only grows.

// A lease is the node's right to accept tokens, with what it knows of the others'.
type lease struct {
	// asOf is a time before which this node knows of every established revocation, or 0.
	asOf time.Duration
	// backedAt is when it asked the last question that most voters have answered, or 0.
	backedAt time.Duration
	// askedAt is when it last asked, and askedAbout how many revocations it then knew of.
	askedAt    time.Duration
	askedAbout uint64
	// answers has each member's latest.
	answers map[shardmap.NodeID]peer.TokenAnswer
	// enforced counts the revocations that no node ignores any more. Those that
	// are established will join them at enforcedAt.
	enforced, established uint64
	enforcedAt            time.Duration
	introduction          introduction
}

// checksTokens reports whether the node keeps a lease. A driver that checks tokens
// needs one from the start, or the first token would be turned away for a moment.
func (a *Authority) checksTokens() bool {
	return a.host.Map != nil && (a.onTokens != nil || a.host.Map.Tokens.Issued > 0)
}

// TokensGoodUntil returns the time from which no token must be let in. Compare it with the
// clock for each request, which may come before any tick.
func (a *Authority) TokensGoodUntil() time.Duration {
	if m := a.host.Map; m == nil || len(m.Tokens.Live) == 0 {
		return timing.Forever // There is no token to turn away.
	}
	return a.lapsesAt()
}

func (a *lease) lapsesAt() time.Duration {
	if a.asOf == 0 {
		return 0
	}
	return a.asOf + timing.TokenTrust
}

// KnowsRevocations reports whether the node is sure to know of every revocation that is enforced.
func (a *Authority) KnowsRevocations() bool { return a.host.Now() < a.lapsesAt() }

// EnforcedRevocations returns an access.Tokens.Spent that every node has reached, or else takes no token.
func (a *Authority) EnforcedRevocations() uint64 { return a.enforced }

// UnawareOfRevocations returns the addresses of the members for want of whose answers a revocation is not established.
// If all members know, it returns those of the removed nodes that are still waited for.
func (a *Authority) UnawareOfRevocations() (addrs []string) {
	spent := a.spentTokens()
	for _, m := range a.host.Map.Members {
		if m.ID != a.host.ID() && max(a.enforced, a.established, a.answers[m.ID].Spent) < spent {
			addrs = append(addrs, m.Addr)
		}
	}
	if len(addrs) > 0 || max(a.enforced, a.established) >= spent {
		return addrs
	}
	for _, gone := range a.host.Map.Gone {
		if gone.Unannounced {
			addrs = append(addrs, gone.Addr)
		}
	}
	return addrs
}

// renewLease asks the voters, and the other members only while the voters' answers
// are overdue or a revocation has yet to be enforced.
func (a *Authority) renewLease(now time.Duration) {
	if !a.checksTokens() {
		return
	}
	spent := a.spentTokens()
	a.weighAnswers(now)
	if a.askedAt != 0 && now-a.askedAt < timing.TokenQuestionGap && spent == a.askedAbout {
		return
	}
	a.askedAt, a.askedAbout = now, spent
	a.introduceMembers(now)
	overdue := a.asOf == 0 || now-a.asOf > timing.TokenQuestionGap*3/2
	for _, m := range a.host.Map.Members {
		mayLack := a.enforced < spent && a.answers[m.ID].Spent < spent
		if m.ID == a.host.ID() || !m.Voter && !overdue && !mayLack {
			continue
		}
		e := a.host.To(m.Addr, peer.Control)
		e.TokenQuestion = &peer.TokenQuestion{Boot: a.host.From.Boot, Stamp: now, Spent: spent}
		if mayLack {
			e.Tokens = a.describeTokens()
		}
	}
}

// receiveLease takes a member's questions and answers. It must come after Receive,
// so that the tokens that come with an answer are refused before the answer renews the lease.
func (a *Authority) receiveLease(e *peer.Envelope) {
	// A node that has restarted on an old disk may have forgotten a revocation that it helped to establish.
	if q := e.TokenQuestion; q != nil && a.store.CaughtUp() {
		reply := a.host.To(e.From.Addr, peer.Control)
		reply.TokenAnswer = &peer.TokenAnswer{Question: *q, Spent: a.spentTokens(), MapVersion: a.host.Map.Version}
		if a.asOf != 0 {
			reply.TokenAnswer.Age = new(a.host.Now() - a.asOf)
		}
		if reply.TokenAnswer.Spent > q.Spent {
			reply.Tokens = a.describeTokens()
		}
	}
	if answer := e.TokenAnswer; answer != nil && answer.Question.Boot == a.host.From.Boot &&
		answer.Question.Stamp >= a.answers[e.From.Node].Question.Stamp && answer.Spent <= a.spentTokens() {
		if a.answers == nil {
			a.answers = map[shardmap.NodeID]peer.TokenAnswer{}
		}
		a.answers[e.From.Node] = *answer
		if answer.Age != nil {
			a.asOf = max(a.asOf, answer.Question.Stamp-host.Padded(*answer.Age))
		}
		if from, _ := a.host.Map.Member(e.From.Node); from.Voter { // The others can wait for a tick, since there may be hundreds.
			a.weighAnswers(a.host.Now())
		}
	}
}

// weighAnswers moves the lease on, and the count of enforced revocations.
func (a *Authority) weighAnswers(now time.Duration) {
	m := a.host.Map
	answerOf := func(id shardmap.NodeID) peer.TokenAnswer {
		if id == a.host.ID() && a.store.CaughtUp() {
			return peer.TokenAnswer{Question: peer.TokenQuestion{Stamp: now}, Spent: a.spentTokens()}
		}
		return a.answers[id]
	}
	askedAt := func(id shardmap.NodeID) time.Duration {
		// A newer map may have other members and voters, so its holder can't be counted among these.
		if answer := answerOf(id); answer.MapVersion <= m.Version {
			return answer.Question.Stamp
		}
		return 0
	}
	// A map from before a revocation may lack members and voters that have yet to hear of it.
	spent := func(id shardmap.NodeID) uint64 { return min(answerOf(id).Spent, m.Tokens.Spent()) }
	members, voters := m.Members, m.VoterList()

	a.backedAt = max(a.backedAt, reachedBy(most(voters), voters, askedAt))
	if a.backedAt != 0 {
		a.asOf = max(a.asOf, a.backedAt, min(reachedBy(most(members), members, askedAt), a.backedAt+timing.VoterTrust))
	}

	if now >= a.enforcedAt || a.enforced >= a.established {
		a.enforced = max(a.enforced, a.established)
		if known := min(reachedByHalf(m, spent), reachedBy(most(voters), voters, spent)); known > a.established {
			a.established, a.enforcedAt = known, now+timing.RevocationWait
		}
	}
	if len(m.Gone) == 0 {
		a.enforced = max(a.enforced, reachedBy(len(members), members, spent))
	}
}

// reachedByHalf returns the highest value that half of the members have reached, by every list that most may still go by.
// It is 0 while most of a list have been removed.
func reachedByHalf(m *shardmap.Map, value func(shardmap.NodeID) uint64) uint64 {
	reached, removed := uint64(math.MaxUint64), len(m.Unannounced())
	for _, list := range m.MemberLists() {
		half := (len(list) + removed + 1) / 2
		if half > len(list) {
			return 0
		}
		reached = min(reached, reachedBy(half, list, value))
	}
	return reached
}

// Problem warns that tokens will stop working, or is empty.
func (a *Authority) Problem() string {
	if a.host.Map == nil || len(a.host.Map.Tokens.Live) == 0 || !a.store.LongUnavailable() {
		return ""
	}
	return fmt.Sprintf("tokens work for at most %.0f minutes without most of the voters: bring those back, and use --certs meanwhile", timing.VoterTrust.Minutes())
}

func most(of []shardmap.Member) int { return len(of)/2 + 1 }

// reachedBy returns the highest value that so many of the members have reached.
func reachedBy[T cmp.Ordered](count int, members []shardmap.Member, value func(shardmap.NodeID) T) T {
	values := make([]T, len(members))
	for i, m := range members {
		values[i] = value(m.ID)
	}
	slices.Sort(values)
	return values[len(values)-count]
}

// HasHadLease reports whether this boot has ever had the right to accept tokens.
func (a *Authority) HasHadLease() bool { return a.asOf != 0 }
