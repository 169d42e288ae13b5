package clientcore

import (
	"github.com/harborline/tideline/api"
)

// A member can be resumed in another session, under a higher term. That one knows nothing of it, so its
// driver first hands it a receipt for each batch that is in hand, or whose handling may not be committed.

// Receipt returns that of a batch, without an id.
func (b *Batch) Receipt() *api.Receipt {
	receipt := &api.Receipt{Kind: b.Kind, Shard: b.Shard, History: b.History, Stream: b.Entries[0].Name, Failures: b.Failures}
	receipt.Steps = make([]uint64, len(b.Entries))
	last := uint64(0)
	for i, e := range b.Entries {
		receipt.Steps[i], last = e.Offset-last, e.Offset
	}
	return receipt
}

// Adopt returns a batch as it was in hand, but without its payloads. It must be called
// before the member has heard from any node. It returns nil if no batch of this member can have had the receipt.
func (m *Member) Adopt(receipt *api.Receipt) *Batch {
	isOfStream := receipt.Kind == api.Run_EVENTS || receipt.Kind == api.Run_PARKED
	switch {
	case receipt.History != m.history || int(receipt.Shard) >= len(m.s.shards) || len(receipt.Steps) == 0 || len(receipt.Steps) > api.MaxBatchEvents:
		return nil
	case isOfStream && api.CheckName("stream", receipt.Stream) != nil, !isOfStream && (receipt.Kind != api.Run_GAP || receipt.Stream != ""):
		return nil
	}
	st := m.stream(receipt.Stream, receipt.Shard)
	if st.busy {
		return nil
	}
	b := &Batch{Kind: receipt.Kind, Shard: receipt.Shard, History: m.history, Failures: receipt.Failures, stream: st, takenAt: m.s.world.Now()}
	offset := uint64(0)
	for _, step := range receipt.Steps {
		offset += step
		b.Entries = append(b.Entries, &api.Entry{Name: receipt.Stream, Offset: offset})
	}
	st.busy, st.confirms = true, true
	m.inHand.add(b)
	return b
}
