package server

import (
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/peer"
)

func noWake() {}

// fill puts as many requests in the inbox as fit, and checks that one more is refused.
func fill(t *testing.T, b *inbox) uint64 {
	const size = 1000
	fit := uint64(limits[appends].queued / (size + inputOverhead))
	for id := range fit {
		if !b.offer(appends, input{request: &api.Request{Id: id}}, size) {
			t.Fatalf("only %d of %d fit", id, fit)
		}
	}
	if b.offer(appends, input{}, size) {
		t.Fatal("a full inbox took more")
	}
	return fit
}

func TestARenewalOvertakesAFullBacklog(t *testing.T) {
	b := newInbox(noWake)
	backlog := fill(t, b)
	renewal := &api.Request{Renew: &api.Renew{}}
	if !b.offer(renewals, input{request: renewal}, 10) {
		t.Fatal("the renewal was refused")
	}
	turn := b.take(nil)
	if turn[0].request != renewal {
		t.Error("the renewal was not first")
	}
	if uint64(len(turn)) > backlog/10 {
		t.Errorf("one turn took %d of a backlog of %d", len(turn), backlog)
	}
}

func TestABacklogDrainsInOrderAndFreesItsRoom(t *testing.T) {
	b := newInbox(noWake)
	backlog := fill(t, b)
	var next uint64
	for more := true; more; more = b.hasMore() {
		for _, in := range b.take(nil) {
			if in.request.Id != next {
				t.Fatalf("got request %d, want %d", in.request.Id, next)
			}
			next++
		}
	}
	if next != backlog {
		t.Errorf("the loop was woken for %d of %d requests", next, backlog)
	}
	if !b.offer(appends, input{}, 1<<30) {
		t.Error("an empty inbox must take an input of any size")
	}
}

func TestRenewalsThatWaitCountAsLag(t *testing.T) {
	b := newInbox(noWake)
	fill(t, b)
	if lag := b.renewalLag(now() + time.Minute); lag != 0 {
		t.Errorf("a backlog of appends, which renewals overtake, is a lag of %v", lag)
	}

	b.offer(renewals, input{}, 10)
	if lag := b.renewalLag(now() + time.Minute); lag < time.Minute {
		t.Errorf("a renewal that has waited for a minute is a lag of %v", lag)
	}

	for len(b.take(nil)) > 0 {
	}
	if lag := b.renewalLag(now() + time.Minute); lag != 0 {
		t.Errorf("a minute after the backlog, the lag is %v", lag)
	}
}

func TestARenewalThatIsTurnedAwayCountsForItsOwnTenantOnly(t *testing.T) {
	const direct, forwarded, pinger = 1, 2, 3
	renewal, ping := &api.Request{Renew: &api.Renew{}}, &api.Request{Ping: true}
	batch := peer.Batch{Messages: []peer.Forwarded{{Request: renewal, Tenant: forwarded}, {Request: ping, Tenant: pinger}}}
	b, began := newInbox(noWake), now()
	for _, in := range []input{
		{request: renewal, payer: direct}, {request: ping, payer: pinger}, {envelope: &peer.Envelope{ForwardMessages: peer.ForwardMessages{Batches: []peer.Batch{batch}}}},
	} {
		for b.offer(renewals, in, 1<<20) {
		}
	}
	if got := slices.Sorted(slices.Values(b.turnedAway(began))); !slices.Equal(got, []access.Tenant{direct, forwarded}) {
		t.Errorf("tenants %v are said to have been turned away", got)
	}
	if got := b.turnedAway(now() + time.Minute); len(got) > 0 {
		t.Errorf("a minute later, tenants %v still are", got)
	}
}

func TestARenewalThatIsTurnedAwayIsLagWithoutBound(t *testing.T) {
	const tenant = 1
	l, err := newEventLoop(slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer l.poller.Close(0)
	for l.inbox.offer(renewals, input{request: &api.Request{Renew: &api.Renew{}}, payer: tenant}, 1<<20) {
	}
	for len(l.inbox.take(nil)) > 0 {
	}
	for refused := range l.inbox.refusedAt {
		l.inbox.refusedAt[refused] += time.Hour // The test may be held up for longer than a refusal counts.
	}
	if _, _, lags := l.renewalLag(); lags[tenant] < time.Hour || len(lags) != 1 {
		t.Errorf("a renewal that was turned away gives lags of %v", lags)
	}
}

func TestFloodsOfPingsLeaveRoomForAnotherCallersRenewals(t *testing.T) {
	b := newInbox(noWake)
	ping, renewal := &api.Request{Ping: true}, &api.Request{Renew: &api.Renew{}}
	flooders := []access.Tenant{1, 2, 3}
	const holder = 4
	for range 20 {
		for _, flooder := range flooders {
			for b.offer(classOf(ping), input{request: ping, payer: flooder}, 4) {
			}
		}
		for range 100 {
			if !b.offer(classOf(renewal), input{request: renewal, payer: holder}, 40) {
				t.Fatal("a renewal was refused")
			}
		}
		b.take(nil)
	}
	for len(b.take(nil)) > 0 {
	}
	if left := b.queued[renewals].Total(); left != 0 {
		t.Errorf("with the inbox empty, callers are still charged %d", left)
	}
}

func TestATurnTakesOnlyAFewListsOfTokens(t *testing.T) {
	b := newInbox(noWake)
	r := &api.Request{Tokens: &api.Tokens{}}
	for range 100 {
		b.offer(classOf(r), input{request: r}, weightOf(r, r.SizeVT()))
	}
	if taken := len(b.take(nil)); taken > 4 {
		t.Errorf("one turn took %d", taken)
	}
}

func TestARequestOfShortElementsWeighsWhatItHolds(t *testing.T) {
	meta := map[string]string{}
	for i := range 1000 {
		meta[strconv.Itoa(i)] = ""
	}
	for _, r := range []*api.Request{
		{Write: &api.Write{Events: make([][]byte, 1000)}},
		{Write: &api.Write{Deregister: &api.Instance{Meta: meta}}},
	} {
		if weight := weightOf(r, r.SizeVT()); weight < 24_000 {
			t.Errorf("a thousand elements weigh %d bytes", weight)
		}
	}
}
