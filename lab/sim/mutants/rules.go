package mutants

import "slices"

// All breaks the rules of ARCHITECTURE.md, in their order. Rules 10 and 16
// are about files and policy, and have tests of their own.
var All = append([]Mutant{
	{"1a", "one synced copy commits a record", []Edit{
		{"protocol/shardlog/commit.go", "tails[len(tails)-2]", "tails[len(tails)-1]"},
	}},
	{"1b", "a follower acknowledges what it has not synced", []Edit{
		{"protocol/shardlog/follower.go", "Synced: s.synced}", "Synced: s.tail}"},
	}},
	{"1c", "a follower applies records before it hears that they are committed", []Edit{
		{"protocol/shardlog/commit.go", "s.commit = max(s.commit, commit)", "s.commit = max(s.commit, commit, s.synced)"},
	}},
	{"1d", "an epoch is closed before its tail is on two disks", []Edit{
		{"protocol/shardlog/copy.go", "len(r.holders) >= 2", "len(r.holders) >= 1"},
	}},
	{"1e", "a shared tail counts as a copy while it is only in memory", []Edit{
		{"protocol/shardlog/copy.go", "len(gaps) == 0", "len(gaps) == 0 || c.At == s.at() && s.window.end() >= c.Range.To"},
	}},
	{"2a", "a writer goes on after it has sealed", []Edit{
		{"protocol/shardlog/shard.go", "s.isReplica && s.sealed < s.segment.Epoch", "s.isReplica && (s.writer != nil || s.sealed < s.segment.Epoch)"},
	}},
	{"2b", "a restarted writer resumes its epoch (with rule 7, which backs this one up)", []Edit{
		memberUnderAnyBoot,
		{"protocol/shardlog/shard.go", "next.Writer() == s.log.Self()", "next.Writer().Node == s.log.ID()"},
		{"protocol/shardlog/follower.go", "from.Replica() == s.segment.Writer()", "from.Node == s.segment.Writer().Node"},
	}},
	{"3a", "a write that the shard may have forgotten is taken as new", []Edit{
		{"protocol/dedup/admit.go", " || a.Known < past.since", ""},
	}},
	{"3b", "checkpoints leave out the table of past writes", []Edit{
		{"protocol/dedup/table.go", "= decoded, t.Now() }", "= decoded, t.Now(); t.ForgetProducers(0) }"},
	}},
	{"3c", "the client calls a write refused after a connection broke under it", []Edit{
		{"clientcore/write.go", "w.uncertain = true", ""},
	}},
	{"3d", "a writer overlooks the idempotency keys of pending writes", []Edit{
		{"protocol/dedup/writer.go", "w.pendingKeys[key.ID()] =", "_ ="},
	}},
	{"3e", "checkpoints leave out the idempotency keys", []Edit{
		{"protocol/dedup/table.go", ", Keys: t.keys.save()", ""},
	}},
	{"3f", "idempotency keys expire one tick early", []Edit{
		{"protocol/dedup/keytable.go", "len(t.generations) > keyTicks }", "len(t.generations) >= keyTicks }"},
	}},
	{"3g", "a tick of the idempotency keys does not wait for the previous one's interval", []Edit{
		{"protocol/dedup/keys.go", "t.keys.tick()\n\tt.tickedAt = t.Now()", "t.keys.tick()"},
	}},
	{"3h", "the client calls a write with a key refused when only its own attempts did nothing", []Edit{
		{"clientcore/write.go", "(ownMayTakeEffect || othersMayTakeEffect)", "(ownMayTakeEffect || (false && othersMayTakeEffect))"},
	}},
	{"3i", "a session takes a resent write for one that was never tried", []Edit{
		{"clientcore/producer.go", "uncertain: n.Resent", "uncertain: false"},
	}},
	{"3j", "a session gives a caller's write its own known, until it has a doubt of its own", []Edit{
		{"clientcore/write.go", "if !w.doubtful() && q.producer == nil {", "if !w.doubtful() {"},
	}},
	{"3k", "a resent write is given the known of the session that it has moved to", []Edit{
		{"clientcore/producer.go", "n.Mark[sh.id]", "sh.known"},
	}},
	{"3l", "a late attempt is stored again though its caller's mark is older than keys that have expired", []Edit{
		{"protocol/dedup/keyexpiry.go", " && record.Offset(*d.Mark) >= e.Forgotten", ""},
	}},
	{"3m", "a late attempt is stored again though its client has dated it", []Edit{
		{"protocol/dedup/keyexpiry.go", " && record.Offset(*d.Known) >= e.Recent", ""},
	}},
	{"3n", "checkpoints leave out which keys have expired", []Edit{
		{"protocol/dedup/table.go", ", KeyExpiry: t.expiry", ""},
	}},
	{"3o", "a writer overlooks the keys that a pending tick drops", []Edit{
		{"protocol/dedup/keys.go", "expiry = expiry.afterTick(table)", ""},
	}},
	{"3p", "the client calls a write refused while its hedge is parked", []Edit{
		{"clientcore/stray.go", "w.uncertain || len(w.strays) > 0 }", "w.uncertain || (len(w.strays) > 0 && !w.strays[0].hedge) }"},
	}},
	{"3q", "a hedge doesn't name the write that it must follow", []Edit{
		{"clientcore/hedge.go", "{Write: w.body}", "{Write: copyOf(w.body)}"},
	}},
	{"4a", "a tail is read without sealing", []Edit{
		{"protocol/shardlog/seal.go", "s.seal(at.Epoch)", ""},
	}},
	{"4b", "one answer to a seal is enough", []Edit{
		{"protocol/shardlog/end.go", "certain >= len(segment.Replicas)-1", "certain >= 1"},
	}},
	{"4c", "a follower takes a tail that was shared in an earlier epoch", []Edit{
		{"protocol/shardlog/sharetail.go", " || run.Epoch != s.segment.Epoch", ""},
	}},
	{"5", "a sealed follower still answers the old writer", []Edit{
		{"protocol/shardlog/follower.go", " || at.Epoch <= s.sealed", ""},
		{"protocol/shardlog/shard.go", "s.isReplica && s.sealed < s.segment.Epoch", "s.isReplica && (s.writer == nil || s.sealed < s.segment.Epoch)"},
	}},
	{"6a", "closing is not a compare-and-set", []Edit{
		{"protocol/shardmap/command.go", "c.Epoch != open.Epoch || ", ""},
	}},
	{"6b", "a recovery takes the end that it chose for final", []Edit{
		{"protocol/shardlog/close.go", "r, replicas := s.recovery, s.successors()", "s.learnCommit(s.recovery.tail.To); r, replicas := s.recovery, s.successors()"},
	}},
	{"6c", "the map forgets epochs that no checkpoint has", []Edit{
		{"protocol/history/retention.go", "if h.Map.Wants(report) {", "if report.Indexed = report.Commit; h.Map.Wants(report) {"},
		{"protocol/shardmap/invariants.go", "s.Start() > s.Saved", "false"},
	}},
	{"6d", "a writer hands over before its last record is committed", []Edit{
		{"protocol/shardlog/handover.go", "case s.commit == s.window.end() &&", "case"},
	}},
	{"6e", "a close names other replicas than the plan", []Edit{
		{"protocol/shardmap/command.go", "s.Planned != nil && !s.IsAbandoned()", "s == nil"},
		{"protocol/shardlog/policy.go", "case info.Planned != nil:", "case false:"},
	}},
	{"6f", "a checkpoint is saved in an epoch that the epoch store lacks", []Edit{
		{"protocol/shardlog/checkpoint.go", " || s.isAhead()", ""},
	}},
	{"6g", "a report of progress overtakes the close of a handover", []Edit{
		{"protocol/epochstore/handover.go", "var closes []shardmap.Close", "if len(c.Progress) > 0 { return c }; var closes []shardmap.Close"},
	}},
	{"6h", "a replica answers the seal of an epoch that a handover has ended", []Edit{
		{"protocol/shardlog/seal.go", "s.answersWithHandover(from, at)", "false"},
	}},
	{"6i", "a writer hands over though its followers may still agree on a takeover", []Edit{
		{"protocol/shardlog/handover.go", " && !s.writer.grants.inForce:", ":"},
	}},
	{"6j", "a writer ends its epoch without hearing a follower or the witness", []Edit{
		{"protocol/shardlog/end.go", "granted = granted || reply.Granted", ""},
	}},
	{"6k", "a recovery ignores a follower's acceptance of a takeover", []Edit{
		{"protocol/shardlog/end.go", "reply.Accepted != nil &&", "false &&"},
	}},
	{"6l", "a follower accepts a takeover after it has answered a seal", []Edit{
		{"protocol/shardlog/takeover.go", "a.accepted || a.withdrawn ||", "a.accepted ||"},
	}},
	{"6m", "a takeover ends at the new writer's own tail", []Edit{
		{"protocol/shardlog/takeover.go", "End: s.agreement.end()", "End: s.agreement.tail"},
	}},
	{"6n", "a takeover begins on the new writer's acceptance alone", []Edit{
		{"protocol/shardlog/takeover.go", " || !s.agreement.fellow.Saved", ""},
	}},
	{"6o", "a restart forgets the acceptance of a takeover", []Edit{
		{"protocol/epochstore/raftlog.go", " || !l.accepted.load(item.Context)", ""},
	}},
	{"6p", "followers take over without the witness", []Edit{
		{"protocol/shardlog/takeover.go", " || !s.agreement.witnessed", ""},
		{"protocol/shardlog/grant.go", "case m.ByWriter:", "case false:"},
	}},
	{"6q", "a follower joins a takeover by a grant that it knows to be replaced", []Edit{
		{"protocol/shardlog/takeover.go", " && m.Grant >= s.granted.Number", ""},
	}},
	{"7", "a restarted follower goes on in its epoch, having forgotten any seal", []Edit{
		memberUnderAnyBoot,
		{"protocol/shardlog/replicate.go", "f.Replica == from.Replica()", "f.Node == from.Node"},
	}},
	{"8a", "a restarted replica's tail is taken as certain", []Edit{
		{"protocol/shardlog/end.go", "case reply.Trusted && !damaged:", "default:"},
	}},
	{"8b", "a restarted voter votes at once", []Edit{
		{"protocol/epochstore/check.go", "len(s.awaited()) > 0 && s.farewell == nil && !s.host.DiskTrusted()", "false"},
	}},
	{"8c", "a restarted voter votes for a log older than the other voters'", []Edit{
		{"protocol/epochstore/check.go", "s.behind = true", ""},
	}},
	{"8d", "a keeper hands a farewell to every later boot", []Edit{
		{"protocol/epochstore/farewell.go", "next.inherited = last.left", "next.inherited, next.left = last.left, last.left"},
	}},
	{"8e", "a keeper takes a farewell however late it arrives", []Edit{
		{"protocol/epochstore/farewell.go", "ask.Farewell.Ticket == v.ticket", "true"},
	}},
	{"8f", "a voter votes for a log older than its own farewell", []Edit{
		{"protocol/epochstore/check.go", "f != nil && older(", "false && older("},
	}},
	{"8g", "a voter leaves its farewell with both others", []Edit{
		{"protocol/epochstore/farewell.go", " || addr != s.retirement.keeper", ""},
		{"protocol/epochstore/farewell.go", "s.askAt(r.keeper)", "s.ask()"},
		{"protocol/epochstore/farewell.go", "keeper, nil\n\ts.askAt(keeper)", "keeper, nil\n\ts.ask()"},
	}},
	{"8h", "the restart check has no second round", []Edit{
		{"protocol/epochstore/check.go", "s.fence = s.highestTerm() + 1 + fenceSlack", "s.behind = true; s.startRaft(s.highestTerm() + 1)"},
		{"protocol/epochstore/check.go", "s.needsFence() && ", "s.raft == nil && s.log.savingSince == 0 && "},
	}},
	{"8i", "answers from before the fence count for the second round", []Edit{
		{"protocol/epochstore/check.go", "return s.unheardFrom(s.fence)", "return s.unheardFrom(0)"},
	}},
	{"8j", "a node answers a pre-vote without moving to the candidate's term", []Edit{
		{"protocol/epochstore/raft.go", "s.followCandidate(m)", ""},
		// The slack would hide this until a candidate had stood that many times.
		{"protocol/epochstore/proof.go", "const fenceSlack = 1000", "const fenceSlack = 0"},
	}},
	{"8k", "one of two voters doesn't wait for a third that may have been promoted", []Edit{
		{"protocol/epochstore/check.go", "len(voters) >= shardmap.Voters", "true"},
	}},
	{"8l", "a candidate counts a pre-vote for the term before", []Edit{
		{"protocol/epochstore/raft.go", "s.isStalePreVote(m)", "false"},
	}},
	{"8m", "a late answer to the first round replaces one to the second", []Edit{
		{"protocol/epochstore/raftstatus.go", "standing.Term < s.fence && s.fence <= last.Term", "false"},
	}},
	{"8n", "the voter that was promoted last counts as one of the two that commit a demotion", []Edit{
		{"protocol/epochstore/fourth.go", " || member.ID == m.Newcomer", ""},
	}},
	{"8o", "a voter takes its note for proof whatever term the others are in", []Edit{
		{"protocol/epochstore/proof.go", "unfenced := noted + fenceSlack", "unfenced := ^uint64(0)"},
	}},
	{"8p", "a voter keeps its noted term when it leaves a farewell", []Edit{
		{"protocol/epochstore/farewell.go", "s.host.Disk.NoteTerm(0)", ""},
	}},
	{"8q", "a voter notes a term before it has caught up", []Edit{
		{"protocol/epochstore/proof.go", " || s.behind", ""},
	}},
	{"8r", "a replica takes its note for proof of a boot that the note lacks", []Edit{
		{"protocol/shardlog/seal.go", "HasAllOf(uint64(replica.Boot))", "HasAllOf(uint64(s.log.Self().Boot))"},
	}},
	{"9a", "a lost disk counts as a replica that has nothing", []Edit{
		{"protocol/shardlog/end.go", "lost++", "certain++"},
	}},
	{"9b", "a late copy of an order founds a cluster on disks that were wiped since", []Edit{
		{"protocol/epochstore/order.go", "!slices.Contains(o.Parties, Party{s.host.From.Addr, s.host.From.Boot})", "false"},
		{"protocol/epochstore/order.go", "a.from.Boot != p.Boot", "false"},
		{"protocol/epochstore/raftstatus.go", "o.Boot == s.host.From.Boot && ", ""},
	}},
	{"9c", "init founds a cluster although a founder is in one", []Edit{
		{"protocol/epochstore/found.go", `if a.KnownCluster != "" {`, "if false {"},
	}},
	{"11a", "the horizon moves before the retention is over", []Edit{
		{"protocol/shardmap/retention.go", "mark.Age >= retention", "mark.Age >= retention/2-timing.CursorSlack"},
	}},
	{"11b", "a node that is over its limit on retained bytes gives up all that is committed", []Edit{
		{"protocol/history/retention.go", "min(floor.Offset, s.replica.Progress().Commit, ", "min(s.replica.Progress().Commit, "},
	}},
	{"11c", "a disk drops the records below its checkpoint, though they are retained", []Edit{
		{"protocol/history/retention.go", "min(floor.Offset, s.all.Disk.Checkpointed(s.ID))", "s.all.Disk.Checkpointed(s.ID)"},
	}},
	{"11d", "a node drops its copy of records that a home has yet to get", []Edit{
		{"protocol/history/release.go", "len(gaps) == 0 && !more", "len(gaps) >= 0 || more"},
	}},
	{"11e", "a node that is far below its limit on retained bytes drops its copy of records that the homes have", []Edit{
		{"protocol/history/release.go", "usage.NearLimit", "usage.Limit > 0"},
	}},
	{"11f", "a node drops its copy on the strength of what the homes said long ago", []Edit{
		{"protocol/history/release.go", " && s.all.Now()-s.releasedAt < timing.ReleaseLifetime", ""},
	}},
	{"11g", "a limit on retained bytes drops records unasked in a cluster with tokens", []Edit{
		{"protocol/shardmap/namespaces.go", "!m.mayHaveTenants() && ", ""},
	}},
	{"11h", "a limit on retained bytes drops records while there are several namespaces", []Edit{
		{"protocol/shardmap/namespaces.go", "slices.ContainsFunc(table[1:], ", "slices.ContainsFunc(table[:0], "},
	}},
	{"11i", "a node is ready while it lacks records", []Edit{
		{"protocol/history/complete.go", "return !s.isKnownLost(g)", "return false"},
	}},
	{"11k", "repair copies a pack that has records past a closed end", []Edit{
		{"protocol/history/packs.go", "s.Range.Within(l.Range) == s.Range", "s.Range.From >= l.Range.From"},
	}},
	{"3x", "a writer keeps a head whose event the close has dropped", []Edit{
		{"protocol/shard/head.go", "!h.known || h.next > end", "!h.known || h.next > max(end, s.Applied())"},
	}},
	{"3y", "a replica keeps its heads when it skips to a checkpoint", []Edit{
		{"protocol/shard/machines.go", "s.heads = nil", ""},
	}},
	{"3z", "a follower moves a head only for a conditional append", []Edit{
		{"protocol/shard/head.go", "h.advance(e)", ""},
	}},
	{"11j", "records that a disk holds, and can't read now, are taken for lost", []Edit{
		{"protocol/history/fetch.go", "lossAtStart(q, c.held.Add(s.Info().Archived()))", "lossAtStart(q, nil)"},
	}},
	{"12a", "a renewal is acknowledged without a second replica", []Edit{
		{"protocol/shard/leases.go", "s.confirm(r.session, m.SizeVT(), func(ok bool) {", "func(answer func(bool)) { answer(true) }(func(ok bool) {"},
	}},
	{"12b", "a writer answers linearizable reads without a second replica", []Edit{
		{"protocol/shard/read.go", "staleness <= maxStalenessUs &&", "s.Serving() || staleness <= maxStalenessUs &&"},
	}},
	{"12c", "a repeated registration is acknowledged without renewing its lease", []Edit{
		{"protocol/shard/keys.go", "s.renewRepeat(session, service, instance, arrived, first, answer)", "_, _ = service, arrived; answer(first)"},
	}},
	{"13a", "a lease is renewed while its expiry is on its way", []Edit{
		{"protocol/registry/leases.go", "Check(reg, incarnation) != api.Code_OK || reg.Unheard ||", "reg != nil && reg.Unheard ||"},
	}},
	{"13b", "a lease is renewed while its mark is on its way", []Edit{
		{"protocol/registry/leases.go", "|| reg.Unheard ||", "||"},
	}},
	{"13c", "a renewal is acknowledged before its revival is committed", []Edit{
		{"protocol/registry/leases.go", "|| reg.Unheard || t.Unheard {", "|| reg.Unheard {"},
	}},
	{"13d", "a lease is marked after half its TTL", []Edit{
		{"protocol/registry/doubt.go", "lapse: countdown{deadline: lapse}", "lapse: countdown{deadline: lapse - ttl/2}"},
	}},
	{"13e", "a name is taken from a lease that is not marked", []Edit{
		{"protocol/registry/changes.go", "&& !holder.Unheard", "&& !holder.Unheard && !holder.statesLinger"},
	}},
	{"13f", "an update removes the mark", []Edit{
		{"protocol/registry/changes.go", "base.stamp(&stored)", "base.Unheard = false\n\tbase.stamp(&stored)"},
	}},
	{"13g", "a linger is cut short", []Edit{
		{"protocol/registry/doubt.go", "return host.Padded(linger)", "return host.Padded(linger) / 2"},
	}},
	{"13h", "a mark is removed without a renewal", []Edit{
		{"protocol/registry/unheard.go", "uint64(offset), false", "uint64(offset), true"},
	}},
	{"14a", "a new writer gives unknown leases half their TTL", []Edit{
		{"protocol/registry/leases.go", "max(t.lapse.deadline, now+timing.Grace)", "now + t.TTL/2"},
	}},
	{"14b", "timers are not passed on in a handover", []Edit{
		{"protocol/shard/handover.go", "s.registry.Leases.Adopt(timers, s.set.host.Now(), s.attested.justHeard(timers.At.Epoch, s.set.host.Now()))", ""},
	}},
	{"14c", "timers that are lost are not sent again", []Edit{
		{"protocol/shard/leases.go", "s.sendTimers(now)", ""},
	}},
	{"14d", "timers that were long on their way pass for new", []Edit{
		{"protocol/shard/expirypause.go", "w.at - w.late + ", "w.at + "},
	}},
	{"14e", "late messages from nodes that are cut off show them to be in reach", []Edit{
		{"protocol/silence/attendance.go", "now-a.answeredTo > timing.RollCallWait", "false"},
	}},
	{"14f", "late messages prove that a writer has heard most nodes", []Edit{
		{"protocol/silence/rollcall.go", "HeardAt: a.provenAt()", "HeardAt: a.heardAt"},
	}},
	{"15a", "leases run down in a minority of the nodes", []Edit{
		{"protocol/shard/expirypause.go", "case count.InMinority:", "case count.InMinority && false:"},
	}},
	{"15b", "leases run down through pauses and without a quorum", []Edit{
		{"protocol/registry/doubt.go", "case v.reason != \"\":\n\t\tc.deadline += quiet\n", "case v.reason != \"\":\n"},
		{"protocol/registry/doubt.go", "if v.reason != \"\" || behind {", "if behind {"},
		{"protocol/registry/doubt.go", "v.grace, d.lasted = d.lasted > timing.LongestGap, 0", "d.lasted = 0"},
	}},
	{"15c", "leases run down while their renewals wait unread", []Edit{
		{"protocol/shard/expirypause.go", "case lag > timing.LongestLag:", "case false:"},
	}},
	{"15d", "a lease is expired without proof that its holder could have been heard", []Edit{
		{"protocol/registry/evidence.go", "deadline <= e.ProvenAt &&", ""},
	}},
	{"15e", "leases that fall silent with a node run down", []Edit{
		{"protocol/registry/evidence.go", "e.Absence.Covers(&t.silence, t.expiry.deadline)", "false"},
	}},
	{"15f", "a lease that is overdue is listed without a warning", []Edit{
		{"protocol/registry/warning.go", "at < w.lateAt &&", "false &&"},
	}},
	{"15g", "a hold on a guess puts off the mark", []Edit{
		{"protocol/registry/doubt.go", "v.move(&t.lapse, t.silence.TTL, quiet, behind)", "v.move(&t.lapse, t.silence.TTL, quiet, behind || suspected)"},
	}},
	{"15h", "a lease that states a linger is held on a guess", []Edit{
		{"protocol/registry/evidence.go", "case t.statesLinger:", "case false:"},
	}},
	{"17a", "staleness runs from when a probe was answered, not sent", []Edit{
		{"protocol/shardlog/readindex.go", "claim{c.ReadIndex.Stamp, c.Applied}", "claim{s.log.Now(), c.Applied}"},
	}},
	{"17b", "staleness is read from the last tick", []Edit{
		{"protocol/shardlog/readindex.go", "s.log.Now() - s.freshness.at", "max(s.log.lastSweep-s.freshness.at, 0)"},
	}},
	{"17c", "staleness makes no allowance for drift", []Edit{
		{"protocol/shardlog/readindex.go", "host.Padded(s.log.Now() - s.freshness.at)", "s.log.Now() - s.freshness.at + host.Padded(0)"},
	}},
	{"17d", "a forwarded linearizable read leaves out the time that it took", []Edit{
		{"protocol/session/session.go", "// Close ends the session.", "func (s *Session) Forwarded() bool { return s.forwarded }\n// Close ends the session."},
		{"protocol/shard/read.go", "host.Padded(now()-began))\n", "host.Padded(now()-began)); if session.Forwarded() && m.MaxStalenessUs == 0 { answer.StalenessUs = 1 }\n"},
	}},
	{"17h", "a paged list leaves out the time that its pages took", []Edit{
		{"protocol/session/transfers.go", "host.Padded(s.set.host.Now()-t.taken)", "host.Padded(0)"},
	}},
	{"18a", "a watch skips trimmed records without a resync", []Edit{
		{"protocol/watch/catchup.go", "s.resync(max(s.hub.log.Horizon(), history.ResumeAt(err)))", "s.next = max(s.hub.log.Horizon(), history.ResumeAt(err))"},
	}},
	{"18r", "a watch of several streams finds a missed event only at its stub", []Edit{
		{"protocol/watch/removed.go", "if sure < min(f.Offset, from) {", "if sure < min(f.Offset, from) && i == 0 {"},
	}},
	{"18s", "a watch of several streams passes a purged event in silence", []Edit{
		{"protocol/watch/removed.go", "i >= 0 && p.stubs[i].Offset < end {", "i < -1 {"},
	}},
	{"11r", "a purge leaves no stub", []Edit{
		{"protocol/record/removal.go", "t.Left = append(t.Left, *e)", "_ = e"},
	}},
	{"11s", "a read of a stream shows its trimmed events until they are purged", []Edit{
		{"protocol/history/removal.go", "trimmed = s.Trims.Of(q.Filter.Name).Before", "trimmed = 0"},
	}},
	{"11t", "a purge goes by the highest floor, whatever the namespace", []Edit{
		{"protocol/record/removal.go", "return max(m.Floors.Of(stream), m", "_, highest := m.Floors.Under(\"\"); return max(highest, m"},
	}},
	{"11u", "repair copies no stubs", []Edit{
		{"protocol/history/gaps.go", "closedGaps(record.Range{From: s.Info().OnDisksFrom(),", "closedGaps(record.Range{From: max(s.Horizon(), s.Info().OnDisksFrom()),"},
	}},
	{"18b", "a watch skips the records that a checkpoint jumps over", []Edit{
		{"protocol/shard/machines.go", "}\n\t\ts.hub.Jumped()\n\t}, nil", "}\n\t}, nil"},
	}},
	{"18c", "a client that reconnects resumes from where it first began", []Edit{
		{"clientcore/subscription.go", "subscribe.From, subscribe.History = u.from()", "subscribe.From = u.config.From"},
	}},
	{"18h", "a snapshot that is being sent in pages shows later changes", []Edit{
		{"protocol/registry/service.go", "if c.shared {", "if false {"},
	}},
	{"18i", "a progress mark passes a snapshot that is still being sent", []Edit{
		{"protocol/watch/subscription.go", "s.over() || s.transferring", "s.over()"},
	}},
	{"18j", "a look-up forgets the pages that came to its hedge", []Edit{
		{"clientcore/hedge.go", "a.pages = hedge.pages", ""},
	}},
	{"18k", "a subset's watcher is not told when its last member leaves", []Edit{
		{"protocol/registry/subset.go", "<= u.reach", "< u.reach"},
	}},
	{"18p", "a mark for many shards counts from the last mark, and not from the last answer", []Edit{
		{"protocol/watch/bundle.go", "r.Part, p.told = p.number, r.Next", "r.Part = p.number"},
	}},
	{"18q", "a shard that has left a subscription to many still takes its answers", []Edit{
		{"clientcore/prefix.go", "p.bundle, b.parts[p.number-1] = nil, nil", "p.bundle = nil"},
	}},
	{"18x", "a watch that resumes is taken to have missed nothing", []Edit{
		{"protocol/watch/quiet.go", "(filter.Name))] <= cursor", "(filter.Name))] <= cursor+1"},
	}},
	{"18y", "a replica vouches for records from before those that it has applied itself", []Edit{
		{"protocol/watch/quiet.go", " && t.covered.From <= cursor", ""},
	}},
	{"18t", "a client takes any standby's word that it has missed nothing", []Edit{
		{"clientcore/standby.go", " && t.From <= u.next", ""},
	}},
	{"18u", "a standby vouches for records that it will not send", []Edit{
		{"protocol/watch/standby.go", "return t.tags.afterLast(end, patternOf(filter))", "return t.covered.From"},
	}},
	{"18v", "a client delivers again what its standby repeats", []Edit{
		{"clientcore/standby.go", "u.joining = overlaps", "u.joining = joined"},
	}},
	{"19a", "a channel goes on after a lost batch", []Edit{
		{"protocol/relay/channel.go", "if b.Number > c.nextIn {", "if c.nextIn = b.Number; false {"},
	}},
	{"19b", "a channel delivers a repeated batch again", []Edit{
		{"protocol/relay/channel.go", "return // It is a repeat.", "c.nextIn = b.Number"},
	}},
	{"19c", "a forwarder that loses its link says that the attempt did nothing", []Edit{
		{"protocol/relay/caller.go", "Code: api.Code_UNREACHABLE", "Code: api.Code_RETRY"},
	}},
	{"19d", "a forwarded progress mark doesn't count its time on the way", []Edit{
		{"protocol/relay/caller.go", "r.StalenessUs, m.MadeAfter, relay.world.Now", "r.StalenessUs, relay.world.Now(), relay.world.Now"},
	}},
	{"19e", "a relay whose node was frozen passes on a keyed write of any age", []Edit{
		{"protocol/relay/caller.go", "case h.keyed && r.host.Now() >= r.outlook.FreshUntil:", "case false:"},
	}},
	{"20a", "an update is taken whatever revision it names", []Edit{
		{"protocol/registry/changes.go", "w.Revision != nil && *w.Revision != old.Revision", "false"},
	}},
	{"20b", "an update without a revision is taken after its incarnation's first", []Edit{
		{"protocol/registry/changes.go", "w.Revision == nil && !bounded && old.Revision != old.Incarnation", "false"},
	}},
	{"20c", "an update replaces one that its client had not seen", []Edit{
		{"protocol/registry/changes.go", "bounded && old.Revision > max(bound, old.Incarnation)", "false"},
	}},
	{"20d", "a registration replaces another incarnation than it names", []Edit{
		{"protocol/registry/changes.go", "w.Replaces != nil && *w.Replaces != old.Incarnation", "false"},
	}},
	{"20e", "a registration replaces one that its client had not seen", []Edit{
		{"protocol/registry/changes.go", "old.Revision > bound &&", "false &&"},
	}},
	{"20f", "a cursor is saved whatever revision it names", []Edit{
		{"protocol/cursors/cursors.go", "w.Revision != nil && *w.Revision != old.shownRevision()", "false"},
	}},
	{"20g", "a cursor without a revision moves back", []Edit{
		{"protocol/cursors/cursors.go", "later.Reaches(earlier)", "later.First == earlier.First"},
	}},
	{"20h", "a cursor replaces one that its client had not seen", []Edit{
		{"protocol/cursors/cursors.go", "old.revision > bound &&", "old.revision > bound && !old.exists() &&"},
	}},
	{"20i", "a late save brings a deleted cursor back", []Edit{
		{"protocol/cursors/cursors.go", "return m.deleted.find(name)", "return cursor{}"},
	}},
	{"20j", "checkpoints leave out the revisions of cursors", []Edit{
		{"protocol/cursors/checkpoint.go", "if s.Revisions == nil {", "if true {"},
	}},
	{"20k", "a writer goes by proposals that were dropped with their epoch", []Edit{
		{"protocol/machine/pending.go", "{ p.latest = nil }", "{}"},
	}},
	{"20l", "a late deletion removes what its client had not seen", []Edit{
		{"protocol/shard/overtaking.go", "if t.revision <= *w.MaxRevision ||", "if true ||"},
	}},
	{"20m", "a writer overlooks the writes to a name that it follows", []Edit{
		{"protocol/shard/write.go", "s.touchTarget(w)", ""},
	}},
	{"20n", "a writer trusts what it knew of a name before another wrote the shard", []Edit{
		{"protocol/shard/shard.go", "s.targets = nil", ""},
	}},
	{"20o", "a registration undoes an update that its client had not seen", []Edit{
		{"protocol/registry/changes.go", "old.Revision > bound &&", "old.Incarnation > bound &&"},
	}},
	{"21a", "a writer overlooks the fences of pending writes", []Edit{
		{"protocol/fences/fences.go", "m.pending.Set(k, w.Offset, taken)", ""},
	}},
	{"21b", "checkpoints leave out the fences", []Edit{
		{"protocol/fences/checkpoint.go", "m.state = decoded", "m.state = state{kept: map[key]fence{}}"},
	}},
	{"21c", "replicas overlook the fence of an event", []Edit{
		{"protocol/operation/apply.go", "a.fences.Apply(e)", "if e.Record.Kind() != record.Event { a.fences.Apply(e) }"},
	}},
	{"21d", "a repeat with a later token leaves the fence where it was", []Edit{
		{"protocol/shard/write.go", "!w.isAcknowledged(refusal)", "refusal != 0"},
	}},
	{"21e", "the repeat of a refused write raises its fence", []Edit{
		{"protocol/dedup/keys.go", "return KeyRefused", "return KeyRepeated"},
	}},
	{"22a", "a node's right to accept tokens never lapses", []Edit{
		{"protocol/auth/authority.go", "return a.asOf + timing.TokenTrust", "return timing.Forever"},
	}},
	{"22b", "a revocation doesn't wait for the nodes that miss it", []Edit{
		{"protocol/auth/authority.go", "known, now+timing.RevocationWait", "known, now"},
	}},
	{"22c", "a revocation is established once the voters know of it", []Edit{
		{"protocol/auth/authority.go", "min(reachedByHalf(m, spent), ", "min("},
	}},
	{"22d", "two nodes renew each other's right to accept tokens", []Edit{
		{"protocol/auth/authority.go", "answer.Question.Stamp-host.Padded(*answer.Age)", "answer.Question.Stamp-host.Padded(0)"},
	}},
	{"22e", "a node on an old disk says which tokens are revoked", []Edit{
		{"protocol/auth/authority.go", "q != nil && a.store.CaughtUp()", "q != nil"},
	}},
	{"22f", "a node that accepts no token still feeds their watches", []Edit{
		{"protocol/session/subscriptions.go", "Suspended() bool { return w.TokenIsStale() }", "Suspended() bool { return false }"},
	}},
	{"22g", "a revocation counts members that the others have not heard of", []Edit{
		{"protocol/shardmap/introduced.go", "for size := shortest;", "for size := max(shortest, len(m.Members));"},
	}},
	{"22h", "a node counts who knows of a revocation by a map from before it", []Edit{
		{"protocol/auth/authority.go", "min(answerOf(id).Spent, m.Tokens.Spent())", "answerOf(id).Spent"},
	}},
	{"22i", "the first token introduces no member", []Edit{
		{"protocol/auth/tokens.go", "command.Introduce = m.Unintroduced()", ""},
	}},
	{"22j", "a revocation forgets a removed node that others still count", []Edit{
		{"protocol/auth/authority.go", "(len(list) + removed + 1) / 2", "(len(list) + 0*removed + 1) / 2"},
	}},
	{"22k", "a revocation doesn't wait for a removed node", []Edit{
		{"protocol/auth/authority.go", "len(m.Gone) == 0", "true"},
	}},
	{"22l", "a revocation forgets a replaced node that others still count", []Edit{
		{"protocol/shardmap/members.go", "Unannounced = m.Tokens", "Unannounced = c.Op == Remove && m.Tokens"},
	}},
	{"22n", "most members renew each other's right to accept tokens for ever", []Edit{
		{"protocol/auth/authority.go", "a.backedAt+timing.VoterTrust", "timing.Forever"},
	}},
	{"22o", "a removal of most members doesn't wait for their right to accept tokens", []Edit{
		{"protocol/auth/introductions.go", "now + timing.VoterWait", "now + 0*timing.VoterWait"},
	}},
	{"22m", "a token's expiry ends those that it made", []Edit{
		{"protocol/auth/expiry.go", "access.KeepDescendants", "access.RevokeDescendants"},
	}},
	{"25a", "an unsure trim or deletion is obeyed", []Edit{
		{"protocol/shardmap/history.go", "s.Unsure.Has(e.Offset) && e.Record.RemovesEvents()", "false"},
	}},
	{"25b", "state from before a loss is served as sure", []Edit{
		{"protocol/shard/unconfirmed.go", "s.Info().Doubts.State != 0", "false"},
	}},
	{"25c", "a lock is granted though a lost one's holder may run", []Edit{
		{"protocol/shard/unconfirmed.go", "s.Info().Doubts.Locks != 0", "false"},
	}},
	{"25d", "a place in a queue is renewed though a lost record may have ended it", []Edit{
		{"protocol/shard/unconfirmed.go", "api.IsQueue(key.Service) || ", ""},
	}},
	{"25g", "a rebuild goes by answers to a seal from before it", []Edit{
		{"protocol/shardlog/log.go", "s.followRebuild()", ""},
	}},
	{"25e", "a fork that skips more than the last is taken for a repeat", []Edit{
		{"protocol/shardmap/doubt.go", " && !s.losesMore(f)", ""},
	}},
	{"25f", "a group in doubt has members", []Edit{
		{"protocol/shard/unconfirmed.go", "!api.IsQueue(service) && s.stateIsUnconfirmed()", "false"},
	}},
	{"23a", "a lone survivor runs an epoch store", []Edit{
		{"protocol/epochstore/check.go", " || s.host.Map.IsLone()", ""},
	}},
	{"23b", "a disk from before a recovery follows it without a restart check", []Edit{
		{"protocol/epochstore/history.go", "m.History() == s.pledge.order", "true"},
	}},
	{"23c", "a cursor is taken for one of this history, whichever it names", []Edit{
		{"protocol/shard/read.go", "history == nil || cursor == nil", "true"},
	}},
	{"23d", "a node takes up any newer map of its cluster, whatever the history", []Edit{
		{"protocol/epochstore/history.go", "m.History() == own.History()", "true"},
	}},
	{"23e", "a client leaves a history that works for a descendant of an old map", []Edit{
		{"clientcore/history.go", " && s.healthyLinks() > 0", " && false"},
	}},
	{"23f", "a node whose epoch store works serves on beside a history that supersedes it", []Edit{
		{"protocol/epochstore/history.go", "!m.Supersedes(own) ||", "!m.Supersedes(own) || s.host.Map != nil && s.Available() ||"},
	}},
	{"23g", "a moved cluster doesn't call its old addresses", []Edit{
		{"protocol/epochstore/history.go", "m.FormerAddresses(), s.Join", "s.Join"},
	}},
	{"23v", "a shard goes on at the next offset after a vouch", []Edit{
		{"protocol/shardlog/close.go", " LeapTo: s.leapTo(),", ""},
	}},
	{"23vs", "a store that goes on by an operator's word makes no leap", []Edit{
		{"protocol/epochstore/check.go", "s.noteWord()", ""},
	}},
	{"23vt", "a leap keeps what a deposed writer never committed", []Edit{
		{"protocol/shardlog/close.go", " WriterSealed: s.hasSealedWriter(),", ""},
	}},
	{"23vc", "a close passes the leap that a vouch calls for", []Edit{
		{"protocol/epochstore/raft.go", "\ts.proposeLeap()\n\tif s.dueWord() != nil {", "\tif false {"},
		{"protocol/epochstore/campaign.go", "\ts.proposeLeap()\n", ""},
		{"protocol/epochstore/store.go", "s.onRaft(e.From, m)", "s.onRaft(e.From, m); s.proposeLeap()"},
	}},
	{"23vd", "a cold start goes on at the next offset", []Edit{
		{"protocol/shardlog/seal.go", "if !current && !s.isProvedIn(at.Epoch) {", "if s.log.Vouched && !current && !s.isProvedIn(at.Epoch) {"},
	}},
	{"23vl", "a leap ignores the lead over the clock", []Edit{
		{"protocol/shardmap/leaps.go", "c.LeapTo + s.Lead", "c.LeapTo"},
	}},
	{"23vk", "an epoch begins where the last one ended", []Edit{
		{"protocol/shardmap/skips.go", "\treturn EpochSkip\n", "\treturn 0\n"},
	}},
	{"23vb", "a writer stores any number of uncommitted records", []Edit{
		{"protocol/shardlog/replicate.go", "s.writer == nil || s.window.end() <= end", "true"},
		{"protocol/shardlog/invariants.go", "s.tail < s.commit+shardmap.EpochSkip", "shardmap.EpochSkip > 0"},
	}},
	{"23vp", "the skip before a planned epoch is no part of a leap", []Edit{
		{"protocol/shardmap/leaps.go", "first.Lone && ", "false && "},
	}},
	{"23vf", "a follower forgets that it has only copied the last record", []Edit{
		{"protocol/shardlog/leaps.go", "if !reply.Copied {", "if true {"},
	}},
	{"23w", "a disk of the parent brings its checkpoints to a moved cluster", []Edit{
		{"protocol/shardlog/reclaim.go", "!indexed || !known", "true || !indexed || !known"},
	}},
	{"24a", "a member is heeded at any address", []Edit{
		{"protocol/epochstore/move.go", `(addr == "" || addr == from.Addr)`, `(addr == "" || true)`},
		{"protocol/epochstore/move.go", "a.MapVersion < self.MovedAt", "self.MovedAt < 0"},
	}},
	{"24b", "nodes move together once most voters have answered", []Edit{
		{"protocol/epochstore/move.go", "len(answers) < len(voters)", "2*len(answers) <= len(voters)"},
	}},
	{"24c", "a member's address changes while its old one is heard", []Edit{
		{"protocol/epochstore/move.go", "!s.isHeard(member.ID) && s.view().Member(member.ID).Silence > timing.RaftStatusMemory", "timing.RaftStatusMemory > 0"},
	}},
}, slices.Concat(ofGroups, ofNamespaces, ofRemovals, ofArchive, ofTimers)...)

var memberUnderAnyBoot = Edit{
	"protocol/shardlog/shard.go", "slices.Contains(next.Replicas, s.log.Self())",
	"slices.ContainsFunc(next.Replicas, func(r shardmap.Replica) bool { return r.Node == s.log.ID() })",
}
