package clientcore

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
)

// The shard gets attempts in any order, also long after their calls have ended.
func TestAStreamKeepsTheOrderOfItsCallsWhicheverOfThemTimeOut(t *testing.T) {
	s, rng := newStory(t), rand.New(rand.NewPCG(3, 4))
	numbered, newest := map[uint64]uint64{}, map[string]uint64{}
	admit := func(w *api.Write) api.Code {
		call := binary.BigEndian.Uint64(w.Events[0])
		switch last := numbered[w.Producer]; {
		case w.Sequence <= last:
			return api.Code_FORGOTTEN
		case w.After > last:
			return api.Code_RETRY
		case w.WaitForKey && rng.IntN(4) == 0:
			return api.Code_AWAIT_KEY
		case call <= newest[w.Name]:
			t.Fatalf("%s has call %d after call %d", w.Name, call, newest[w.Name])
		}
		numbered[w.Producer], newest[w.Name] = w.Sequence, call
		return api.Code_OK
	}
	var underWay []received
	step := func() {
		s.pass(ms)
		if underWay = append(underWay, s.takeAll("a")...); len(underWay) > 0 {
			i := rng.IntN(len(underWay))
			s.say(underWay[i], admit(underWay[i].Write))
			underWay = slices.Delete(underWay, i, i+1)
		}
	}
	for call := uint64(0); call < 20_000; {
		unfinished := 0
		for range 1 + rng.IntN(6) {
			call++
			w := &api.Write{Name: []string{"a", "b"}[rng.IntN(2)], Events: [][]byte{binary.BigEndian.AppendUint64(nil, call)}}
			if w.WaitForKey = rng.IntN(2) == 0; w.WaitForKey {
				w.IdempotencyKey = w.Events[0]
			}
			timeout := []time.Duration{ms, 3 * ms, time.Minute}[rng.IntN(3)]
			unfinished++
			s.Write(w, s.now+timeout, func(r Result) {
				if unfinished--; r.Err != nil && timeout == time.Minute && !t.Failed() {
					t.Fatalf("a call with time to spare ended with %v", r.Err)
				}
			})
		}
		for unfinished > 0 {
			step()
		}
	}
}

func TestAppendsWaitForTheirKeysAgainAfterAnOutageOfManyStreams(t *testing.T) {
	s, streams := newStory(t), 0
	toNewStream := func(within time.Duration) *ending {
		streams++
		e := new(ending)
		s.Write(&api.Write{Name: strconv.Itoa(streams), Events: [][]byte{{1}}, IdempotencyKey: []byte{1}, WaitForKey: true}, s.now+within, e.record)
		return e
	}
	for range 2 * maxStrayStreams / 64 {
		for range 64 {
			toNewStream(ms)
		}
		s.pass(ms)
		s.takeAll("a")
	}
	if noted := len(s.shards[0].patient.strayStreams); noted < maxStrayStreams || noted > maxStrayStreams+64 {
		t.Fatalf("%d streams are noted", noted)
	}
	for range 2 {
		e := toNewStream(time.Minute)
		s.say(s.take("a"), api.Code_OK)
		s.ended(e)
	}
	toNewStream(time.Minute)
	toNewStream(time.Minute)
	for _, r := range s.takeN("a", 2) {
		equal(t, "WaitForKey", r.Write.WaitForKey, true)
	}
}
