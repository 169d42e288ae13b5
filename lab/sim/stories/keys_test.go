package stories

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories each client stands for the gateway of another node.

func keyedAppend(key, event string) *api.Write {
	return &api.Write{Name: orders, IdempotencyKey: []byte(key), Events: [][]byte{[]byte(event)}}
}

func keyedRegistration(key string, ifAbsent bool) *api.Write {
	return &api.Write{
		Name: billing, IdempotencyKey: []byte(key), IfAbsent: ifAbsent,
		Register: &api.Instance{Service: billing, Instance: "leader", Endpoint: key, TtlMs: 60_000},
	}
}

func (s *story) expectSamePosition(first, again *sim.Op) {
	s.t.Helper()
	a, b := first.Must().Response, again.Must().Response
	s.expect(a.Offset == b.Offset && a.Epoch == b.Epoch && a.Writer == b.Writer, "answered %v, then %v", a, b)
}

func TestAKeyIsStoredOnceThoughBothAttemptsArePending(t *testing.T) {
	s := begin(t, sim.Config{})
	other := s.NewClient()
	other.Append("warm-up", "x").Must()
	held := s.Hold(acks)
	first, again := s.client.Write(keyedAppend("k", "once")), other.Write(keyedAppend("k", "once"))
	s.until(func() bool { return s.Reached[string(coverage.KeyRepeated)] > 0 })
	s.expect(!first.Done && !again.Done, "a write was answered before it was committed")
	held.Release()
	s.expectSamePosition(first, again)
	s.end("once")
}

func TestARepeatOfAPendingWriteThatIsDroppedTakesItsPlace(t *testing.T) {
	s := begin(t, sim.Config{})
	writer := s.Writer(0)
	s.Drop(all(from(writer), records))
	stranded := keyedAppend("k", "once")
	stranded.Producer, stranded.Sequence, stranded.Floor = 7, 1, 1
	s.Dial(writer).Send(&api.Request{Write: stranded})
	s.Run(5 * time.Millisecond)
	again := s.client.Write(keyedAppend("k", "once"))
	s.until(func() bool { return s.Reached[string(coverage.KeyRepeated)] > 0 })
	writer.Crash()
	again.Must()
	s.end("once")
}

func TestAKeyOutlivesItsRecordAndEveryProcess(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	first := s.client.Write(keyedAppend("k", "once")).Must().Response
	s.untilTrimmed()
	for _, n := range s.Nodes {
		n.Crash()
	}
	s.end()
	again := s.NewClient().Write(keyedAppend("k", "once")).Must().Response
	s.expect(again.Offset == first.Offset && again.Epoch == first.Epoch, "answered %v, then %v", first, again)
	s.expectReached(coverage.CheckpointLoaded, coverage.KeyRepeated)
	s.end()
}

func TestAKeyWithOtherContentsIsRefused(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Write(keyedAppend("k", "first")).Must()
	s.expectError(s.client.Write(keyedAppend("k", "second")), clientcore.ErrRefused, clientcore.ErrKeyReused)

	elsewhere := keyedAppend("k", "second")
	elsewhere.Name = "parcel" // Another stream has keys of its own, though its name is as long.
	s.client.Write(elsewhere).Must()
	s.end("first")
}

// The hashes of these two events have the same low 32 bits.
func TestAKeyWithOtherContentsIsRefusedThoughHalfTheirHashIsTheSame(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Write(keyedAppend("k", `{"pay":72140}`)).Must()
	s.expectError(s.client.Write(keyedAppend("k", `{"pay":100767}`)), clientcore.ErrKeyReused)
}

func TestASlowAttemptCannotSucceedAfterItsKeyWasRefused(t *testing.T) {
	s := begin(t, sim.Config{})
	holder := s.client.Register(billing, "leader", time.Minute).Must()
	s.expectError(s.client.Write(keyedRegistration("k", true)), clientcore.ErrRefused, clientcore.ErrConflict)

	// The name is free, and the writer is another, when the slow attempt arrives.
	s.client.Deregister(holder).Must()
	s.Writer(0).Crash()
	s.expectError(s.NewClient().Write(keyedRegistration("k", true)), clientcore.ErrRefused, clientcore.ErrConflict)
	s.expectList(s.client.Discover(billing))
}

func TestARepeatedRegistrationNeitherReplacesNorRevivesItself(t *testing.T) {
	s := begin(t, sim.Config{})
	first := s.client.Write(keyedRegistration("k", false)).Must()
	s.expectSamePosition(first, s.NewClient().Write(keyedRegistration("k", false)))
	s.client.Renew(first).Must()

	successor := s.client.Register(billing, "leader", time.Minute).Must()
	s.expectError(s.NewClient().Write(keyedRegistration("k", false)), clientcore.ErrRefused, clientcore.ErrReplaced)
	s.expectError(s.client.Renew(first), clientcore.ErrReplaced)
	s.client.Renew(successor).Must()
}

func TestARepeatedRegistrationIsARenewal(t *testing.T) {
	const ttl = time.Minute
	s := begin(t, sim.Config{Tuning: node.Tuning{KeyLifetime: time.Hour}})
	first := s.client.Write(keyedRegistration("k", true)).Must()
	s.Run(ttl - time.Second)
	s.expectSamePosition(first, s.client.Write(keyedRegistration("k", true)))
	s.Run(ttl - time.Second)
	s.expectList(s.client.Discover(billing), "leader")

	s.untilGone(billing)
	s.expectError(s.client.Write(keyedRegistration("k", true)), clientcore.ErrRefused, clientcore.ErrNoLease)
	s.expectList(s.client.Discover(billing))
}

// The writer remembers this producer's repeat, so it could answer again without a follower.
func TestADeposedWriterDoesNotAcknowledgeARepeatedRegistration(t *testing.T) {
	s := begin(t, sim.Config{})
	s.client.Write(keyedRegistration("k", false)).Must()
	writer := s.Writer(0)
	conn := s.Dial(writer)
	repeat := func() *sim.Call {
		w := keyedRegistration("k", false)
		w.Producer, w.Sequence, w.Floor = 7, 1, 1
		return conn.Send(&api.Request{Write: w})
	}
	s.expectCode(repeat(), api.Code_OK)
	s.Isolate(writer)
	s.expectCode(repeat(), api.Code_INTERRUPTED)
}

// A repeat renews when it commits, but its holder has been silent since it arrived.
func TestLookUpsWarnOfALeaseThatASlowRepeatKeeps(t *testing.T) {
	t.Run("straight after the first", func(t *testing.T) { repeatSlowly(t, 0) })
	t.Run("once every follower has the first", func(t *testing.T) { repeatSlowly(t, 100*time.Millisecond) })
}

func repeatSlowly(t *testing.T, after time.Duration) {
	const ttl = 10 * time.Second
	s := begin(t, sim.Config{Tuning: node.Tuning{KeyLifetime: time.Hour}})
	first, repeat := keyedRegistration("k", false), keyedRegistration("k", false)
	first.Register.TtlMs, repeat.Register.TtlMs = uint32(ttl.Milliseconds()), uint32(ttl.Milliseconds())
	repeat.Producer, repeat.Sequence, repeat.Floor = 7, 1, 1
	s.client.Write(first).Must()
	s.Run(after)

	for _, n := range s.Nodes {
		n.StallDisk()
	}
	call := s.Dial(s.Writer(0)).Send(&api.Request{Write: repeat})
	arrived := s.Now()
	s.Run(4 * time.Second)
	for _, n := range s.Nodes {
		n.ResumeDisk()
	}
	// A follower that had yet to sync the first has been left behind, and the end of that epoch may interrupt the repeat.
	if after == 0 && call.Wait().Code == api.Code_INTERRUPTED {
		reason := s.Map().Shards[0].Open().Reason
		s.expect(reason == shardmap.FollowerLeftBehind, "the repeat was interrupted for the reason %v", reason)
	} else {
		s.expectCode(call, api.Code_OK)
	}

	s.Run(arrived + ttl + 3*time.Second - s.Now())
	s.expectWarnings()
	s.untilGone(billing)
	s.expect(s.Now()-arrived < 4*time.Second+ttl+2*time.Second, "it went %v after the repeat", s.Now()-arrived)
}

func TestARepeatEndsASilenceThoughItsFirstHasYetToCommit(t *testing.T) {
	const ttl = 10 * time.Second
	s := begin(t, sim.Config{Tuning: node.Tuning{KeyLifetime: time.Hour}})
	s.save("earlier")
	held := s.Hold(acks)
	register := func(producer uint64) *sim.Call {
		w := keyedRegistration("k", false)
		w.Register.TtlMs, w.Producer, w.Sequence, w.Floor = uint32(ttl.Milliseconds()), producer, 1, 1
		return s.Dial(s.Writer(0)).Send(&api.Request{Write: w})
	}
	register(7)
	s.Run(4 * time.Second)
	repeat, arrived := register(8), s.Now()
	s.Run(4 * time.Second)
	held.Release()
	s.expectCode(repeat, api.Code_OK)

	s.Run(arrived + ttl - time.Second - s.Now())
	answer := s.Dial(s.Writer(0)).Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing)}}).Wait()
	s.expect(len(answer.Snapshot) == 1 && !answer.ExpiryHeld, "within a TTL of the repeat, a look-up gave %v", answer)
	s.Run(4 * time.Second)
	s.expectWarnings()
}

func TestLookUpsWarnOfALeaseWhoseRegistrationWasSlow(t *testing.T) {
	const ttl = 10 * time.Second
	s := begin(t, sim.Config{})
	w := keyedRegistration("k", false)
	w.Register.TtlMs, w.Producer, w.Sequence, w.Floor = uint32(ttl.Milliseconds()), 7, 1, 1
	s.save("earlier")
	for _, n := range s.Nodes {
		n.StallDisk()
	}
	call := s.Dial(s.Writer(0)).Send(&api.Request{Write: w})
	arrived := s.Now()
	s.Run(4 * time.Second)
	for _, n := range s.Nodes {
		n.ResumeDisk()
	}
	s.expectCode(call, api.Code_OK)
	s.Run(arrived + ttl + 3*time.Second - s.Now())
	s.expectWarnings()
}

// A client's own retry is part of one call, so it gets the first answer and renews nothing.
func TestAClientCountsARetriedRegistrationFromItsFirstAttempt(t *testing.T) {
	s := begin(t, sim.Config{})
	registration := s.client.Register(billing, "a", ttl)
	s.until(func() bool { return s.Writer(0).Disk.Intact(0, s.Epoch(0)).End() > 0 })
	s.client.Cut(s.Nodes...)
	s.client.Disconnect()
	s.until(func() bool { return s.countExpiries() == 1 })
	s.client.Mend()

	registration.Must()
	s.expectReached(coverage.RetryRemembered)
	lease := s.client.Keep(registration)
	s.until(func() bool { return lease.Status.State == clientcore.Ended })
	s.expect(lease.Status.Renewed == registration.Sent && lease.Status.Err == clientcore.ErrNoLease, "the lease is %+v", lease.Status)
}

func TestAKeyedRegistrationSucceedsOnceThereIsRoom(t *testing.T) {
	s := begin(t, sim.Config{})
	for size := len(largestCursor); size > 0; size /= 16 {
		for i := 0; s.saveCursor(fmt.Sprint(size, "-", i), largestCursor[:size]).Wait().Err == nil; i++ {
			s.expect(i < 1000, "the shard never ran out of room")
		}
	}
	register := func() *sim.Op {
		w := keyedRegistration("k", false)
		w.Register.Meta = map[string]string{"padding": strings.Repeat("x", 1000)}
		return s.client.Write(w)
	}
	s.expectError(register(), clientcore.ErrOutcomeUnknown, clientcore.ErrStateFull)
	s.saveCursor(fmt.Sprint(len(largestCursor), "-0"), []byte{}).Must()
	s.expectSamePosition(register().Must(), register())
}

func TestAFullTableRefusesNewKeysUntilOldOnesExpire(t *testing.T) {
	const lifetime = 8 * time.Second
	s := begin(t, sim.Config{Tuning: node.Tuning{MaxKeys: 1, KeyLifetime: lifetime}})
	first := s.client.Write(keyedAppend("a", "first")).Must()
	began := s.Now()
	s.expectError(s.client.Write(keyedAppend("b", "second")), clientcore.ErrKeysFull, clientcore.ErrOutcomeUnknown)
	s.save("no key")

	// Writers that last far less than the lifetime neither drop the key nor keep it for ever.
	for s.Now() < began+lifetime-3*time.Second {
		writer := s.Writer(0)
		writer.Stop()
		writer.Start()
		s.Run(2 * time.Second)
	}
	s.Run(began + lifetime - 100*time.Millisecond - s.Now())
	s.expectSamePosition(first, s.client.Write(keyedAppend("a", "first")))
	s.Run(lifetime / 2)
	s.client.Write(keyedAppend("b", "second")).Must()

	// Once the last key has gone, the shard writes nothing more.
	s.Run(2 * lifetime)
	end := len(s.Log(0))
	s.Run(lifetime)
	s.expect(len(s.Log(0)) == end, "the log grew from %d to %d records", end, len(s.Log(0)))
	s.end("first", "no key", "second")
}

func TestKeysArePrivateToATokenAndSharedFairlyByTenant(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{MaxKeys: 4}})
	s.WaiveLost() // The checkers know nothing of tokens.
	as := func(token access.TokenID, tenant access.Tenant, event string, want api.Code) {
		w := keyedAppend("k", event)
		w.Producer, w.Sequence = uint64(token), 1
		got := s.DialWithToken(s.Writer(0), token, tenant).Send(&api.Request{Write: w}).Wait()
		s.expect(got.Code == want, "the %s got %v, not %v", event, got.Code, want)
	}
	as(1, 1, "parent", api.Code_OK)
	as(2, 1, "child", api.Code_OK)
	as(3, 1, "sibling", api.Code_KEYS_FULL)
	as(4, 4, "stranger", api.Code_OK)
	s.end("parent", "child", "stranger")
}

func TestARepeatIsAnsweredWhileTheDisksAreFull(t *testing.T) {
	s := begin(t, sim.Config{})
	first := s.client.Write(keyedAppend("a", "first")).Must()
	for _, n := range s.Nodes {
		n.FillDisk()
	}
	s.Run(2 * time.Second)
	s.expectError(s.client.Write(keyedAppend("b", "second")), clientcore.ErrFull, clientcore.ErrOutcomeUnknown)
	s.expectSamePosition(first, s.client.Write(keyedAppend("a", "first")))
}

func TestAnAcceptedLossTakesOnlyTheKeysOfTheLostWrites(t *testing.T) {
	s := begin(t, sim.Config{})
	s.WaiveLost()
	var stored []*sim.Op
	for _, key := range []string{"before", "lost", "after"} {
		stored = append(stored, s.client.Write(keyedAppend(key, key)).Must())
		s.Run(time.Second)
	}
	epoch := s.Epoch(0)
	for _, n := range s.Nodes {
		n.Crash()
		n.Disk.DamageRun(0, epoch, 1)
	}
	for _, n := range s.Nodes {
		n.Start()
	}
	s.untilSaid("every copy of offsets 1 to 1 is gone")
	s.acceptLoss()
	s.Settle()

	s.Writer(0).Crash() // The followers must have come to the same keys.
	client := s.NewClient()
	s.expectSamePosition(stored[0], client.Write(keyedAppend("before", "before")))
	s.expectSamePosition(stored[2], client.Write(keyedAppend("after", "after")))
	client.Write(keyedAppend("lost", "lost")).Must()
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), "before", "after", "lost")
}

// The appends come at twice the rate that the table can sustain.
func TestAFloodOfKeysIsSlowedAndStopsNoRegistration(t *testing.T) {
	const lifetime, maxKeys = 8 * time.Second, 900
	s := begin(t, sim.Config{Tuning: node.Tuning{MaxKeys: maxKeys, KeyLifetime: lifetime}})
	stored := 0
	s.Every(5*time.Millisecond, func() {
		s.client.Write(keyedAppend(s.client.Unique(), s.client.Unique())).Then = func(op *sim.Op) {
			if op.Err == nil {
				stored++
			}
		}
	})
	for second := range 30 {
		before, in := stored, &api.Instance{Service: billing, Instance: s.client.Unique(), TtlMs: 60_000}
		s.client.Write(&api.Write{Name: billing, Register: in, IdempotencyKey: []byte(in.Instance)}).Must()
		s.Run(time.Second)
		s.expect(stored-before >= 35, "in second %d, %d appends were stored", second, stored-before)
	}
	s.expect(stored >= 30*90, "%d appends were stored in all", stored)
}

func patientAppend(key string) *api.Write {
	w := keyedAppend(key, key)
	w.WaitForKey = true
	return w
}

func TestAnAppendThatWaitsForItsKeyHoldsUpOnlyItsStream(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{MaxKeys: 16, KeyLifetime: 4 * time.Second}})
	elsewhere := func() *sim.Op {
		return s.client.Write(&api.Write{Name: "elsewhere", Events: [][]byte{[]byte("once")}, IdempotencyKey: []byte("k")}).Must()
	}
	first := elsewhere()
	var ops []*sim.Op
	for i := range 20 {
		w := patientAppend(fmt.Sprint(i))
		ops = append(ops, s.client.Write(w), s.client.Append(w.Name, s.client.Unique()))
	}
	s.Run(time.Second)
	began, in := s.Now(), &api.Instance{Service: billing, Instance: "a", TtlMs: 60_000}
	s.client.Write(&api.Write{Name: billing, Register: in}).Must()
	s.client.Append("elsewhere", s.client.Unique()).Must()
	s.expectSamePosition(first, elsewhere())
	s.expect(s.Now()-began < 100*time.Millisecond, "other writes waited for %v", s.Now()-began)
	s.expect(!ops[len(ops)-1].Done, "the table was never full")

	s.Writer(0).Stop()
	for _, op := range ops {
		op.Must() // The checker sees to their order.
	}
}

func TestARepeatDoesNotWaitUntilItsOwnKeyHasExpired(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1, Tuning: node.Tuning{MaxKeys: 2}})
	s.client.Timeout = 2 * api.KeyLifetime
	first := s.client.Write(patientAppend("a")).Must()
	s.client.Write(patientAppend("b")).Must()
	waiting := s.client.Write(patientAppend("c"))
	s.Run(time.Second)
	s.expectSamePosition(first, s.client.Write(patientAppend("a")).Must())
	s.expectError(waiting, clientcore.ErrKeysFull, clientcore.ErrOutcomeUnknown)
}

func TestALateRepeatThatWaitsBehindANewKeyGetsTheFirstAnswer(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1, Tuning: node.Tuning{MaxKeys: 2}})
	s.client.Timeout = api.KeyLifetime
	first := s.client.Write(patientAppend("a")).Must()
	s.client.Write(patientAppend("b")).Must()
	s.Run(api.KeyLifetime - 2*time.Second)
	s.client.Write(patientAppend("c"))
	s.Run(time.Second)
	s.expectSamePosition(first, s.client.Write(patientAppend("a")).Must())
}

// The first call's node is cut off for longer than keys are kept, and its caller would wait still longer.
func TestAKeyedWriteIsNotSentAgainOnceItsKeyMayHaveExpired(t *testing.T) {
	s := begin(t, sim.Config{Shards: 1})
	_, far, _ := s.cast()
	gateway := s.NewGatewayOf(far)
	gateway.Append(orders, "connected").Must()
	s.Isolate(far)
	gateway.Timeout = 10 * time.Minute
	first := gateway.Write(patientAppend("a"))
	s.client.Write(patientAppend("a")).Must()
	s.Run(api.KeysKeptFor + 35*time.Second)
	s.Heal()
	s.expectError(first, clientcore.ErrOutcomeUnknown)
}

// A forwarder brings the first append late, when its caller has given it up and made another.
func TestAnAppendThatWasGivenUpIsNotStoredAfterALaterOne(t *testing.T) {
	plain := func(event string) *api.Write { return &api.Write{Name: orders, Events: [][]byte{[]byte(event)}} }
	for name, test := range map[string]struct {
		first, second *api.Write
		between       time.Duration
	}{
		"the first may wait for its key":       {patientAppend("first"), plain("second"), 6 * time.Millisecond},
		"the second may wait for its key":      {plain("first"), patientAppend("second"), 6 * time.Millisecond},
		"the second was queued by the timeout": {plain("first"), patientAppend("second"), 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			writer, a, b := s.cast()
			caller := s.NewClientOf(a, b)
			caller.Avoid(b)
			caller.Append(orders, "before").Must()
			late := s.Hold(all(from(a), on(peer.ForwardedWrites), to(writer)))
			caller.Timeout = 5 * time.Millisecond
			first := caller.Write(test.first)
			s.Run(test.between)
			caller.Timeout = sim.Patience
			second := caller.Write(test.second)
			s.expectError(first, clientcore.ErrTimeout, clientcore.ErrOutcomeUnknown)
			caller.Mend()
			caller.Avoid(a)
			second.Must()
			late.Release()
			s.Run(time.Second)
			s.end("before", "second")
		})
	}
}

func TestKeyedRegistrationsDoNotStopTheirTokensKeyedAppends(t *testing.T) {
	const lifetime, maxKeys = 8 * time.Second, 900
	s := begin(t, sim.Config{Tuning: node.Tuning{MaxKeys: maxKeys, KeyLifetime: lifetime}})
	for range maxKeys {
		in := &api.Instance{Service: billing, Instance: s.client.Unique(), TtlMs: 60_000}
		s.client.Write(&api.Write{Name: billing, Register: in, IdempotencyKey: []byte(in.Instance)})
	}
	s.Run(time.Second)
	stored := 0
	s.Every(5*time.Millisecond, func() {
		s.client.Write(keyedAppend(s.client.Unique(), s.client.Unique())).Then = func(op *sim.Op) {
			if op.Err == nil {
				stored++
			}
		}
	})
	s.Run(4 * time.Second)
	s.expect(stored >= 4*35, "in 4 s, %d appends were stored after the registrations", stored)
}
