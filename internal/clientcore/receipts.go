package clientcore

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/api"
)

// A member can be resumed in another session, under a higher term. That one knows nothing of it, so its
// driver first hands it a receipt for each batch that is in hand, or whose handling may not be committed.
// A receipt also says what had been handled of its stream before, so each stream's last is enough.

// MaxReceiptReplays bounds the handled parked events in a receipt. Each took a round trip, so earlier ones have been saved.
const MaxReceiptReplays = 256

// Receipt returns that of a batch that is in hand, without an id or a time.
func (m *Member) Receipt(b *Batch) *api.Receipt {
	st := b.stream
	receipt := &api.Receipt{
		Kind: b.Kind, Shard: b.Shard, History: m.history, Stream: b.Entries[0].Name, Failures: b.Failures, Member: m.hash(),
		Handled: st.handled, Replayed: slices.Clone(st.replayed[max(len(st.replayed)-MaxReceiptReplays, 0):]),
	}
	if m.history == m.s.History() {
		receipt.MapVersion = m.s.versionWith(b.Shard, b.epoch)
	}
	receipt.Steps = make([]uint64, len(b.Entries))
	last := uint64(0)
	for i, e := range b.Entries {
		receipt.Steps[i], last = e.Offset-last, e.Offset
	}
	return receipt
}

func (m *Member) hash() uint64 {
	return xxhash.Sum64String(fmt.Sprint(m.config.Group, " ", m.config.Ref.Incarnation))
}

// Disowns reports whether a receipt is another member's. Its events may be due again, as after a reset of the group.
func (m *Member) Disowns(receipt *api.Receipt) bool {
	return receipt.Member != 0 && receipt.Member != m.hash()
}

// Adopt returns a batch as it has been in hand for some time, but without its payloads. It must be called
// before the member has heard from any node. It returns nil if no batch of this member can have had the receipt.
func (m *Member) Adopt(receipt *api.Receipt, inHandFor time.Duration) *Batch {
	isOfStream := receipt.Kind == api.Run_EVENTS || receipt.Kind == api.Run_PARKED
	switch {
	case m.Disowns(receipt) || !m.s.hasAllOf(receipt.History, receipt.MapVersion):
		return nil
	case int(receipt.Shard) >= len(m.s.shards) || len(receipt.Steps) == 0 || len(receipt.Steps) > api.MaxBatchEvents || len(receipt.Replayed) > MaxReceiptReplays:
		return nil
	case isOfStream && api.CheckName("stream", receipt.Stream) != nil, !isOfStream && (receipt.Kind != api.Run_GAP || receipt.Stream != ""):
		return nil
	}
	st := m.stream(receipt.Stream, receipt.Shard)
	if st.busy {
		return nil
	}
	b := &Batch{Kind: receipt.Kind, Shard: receipt.Shard, History: m.history, Failures: receipt.Failures, stream: st}
	offset := uint64(0)
	for _, step := range receipt.Steps {
		offset += step
		b.Entries = append(b.Entries, &api.Entry{Name: receipt.Stream, Offset: offset})
	}
	st.busy, st.confirms = true, true
	st.takenAt, st.handled = m.s.world.Now()-inHandFor, max(st.handled, receipt.Handled)
	for _, offset := range receipt.Replayed {
		st.noteReplayed(offset)
	}
	m.inHand.add(b)
	return b
}

// AdoptDone is Adopt and Done, for a batch whose outcome a node has been told before. It reports whether it could.
func (m *Member) AdoptDone(receipt *api.Receipt, handled int, why error) bool {
	if m.Disowns(receipt) {
		return true
	}
	if receipt.Kind != api.Run_EVENTS {
		why = nil // A parked event's count begins anew, so it can't show whether this one has been counted.
	}
	b := m.Adopt(receipt, 0)
	if b != nil {
		m.Done(b, min(handled, len(b.Entries)), why)
	}
	return b != nil
}
