package gateway

import (
	"cmp"
	"context"
	"math"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

const (
	// maxTerm keeps a batch's id within 64 bits.
	maxTerm = 1<<(64-termShift) - 1
	// maxReceiptBytes bounds the receipts of the acknowledged batches in one call, which take more memory once they are decoded.
	maxReceiptBytes = 1 << 20
	// maxInHand bounds the others. It is more than a member may have, since each Acknowledge whose answer was lost has made room for more.
	maxInHand = 2 * maxBatches
)

var errCannotResume = status.Error(codes.Unavailable, "this node can't resume a member until it knows that the cluster is at version 4")

// limits are those that a member's caller has given, or 0. Its registration has them, so that it keeps them when it is resumed.
type limits struct {
	batches, events uint32
	bytes           uint64
}

func (l limits) meta() map[string]string {
	meta := map[string]string{}
	for key, n := range map[string]uint64{"max_batches": uint64(l.batches), "max_events": uint64(l.events), "max_bytes": l.bytes} {
		if n > 0 {
			meta[key] = strconv.FormatUint(n, 10)
		}
	}
	return meta
}

// or takes those that l lacks from a registration, which anyone who may write to the group can change.
func (l limits) or(meta map[string]string) limits {
	item := func(key string, most uint64) uint64 {
		n, _ := strconv.ParseUint(meta[key], 10, 64) // What is missing is 0.
		return min(n, most)
	}
	return limits{
		batches: cmp.Or(l.batches, uint32(item("max_batches", maxBatches))),
		events:  cmp.Or(l.events, uint32(item("max_events", api.MaxBatchEvents))),
		bytes:   cmp.Or(l.bytes, item("max_bytes", math.MaxUint64)),
	}
}

// resume takes a member over from the node that had its last call, with the batches that its caller has in hand.
func (m *member) resume(ctx context.Context, c *client.Client, r *api.ConsumeRequest) error {
	resumption, err := toResumption(r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, longestTimeout)
	defer cancel()
	resumed, batches, err := client.ResumeMember(ctx, c, resumption, func(joined client.Instance) client.ConsumeOptions {
		m.limits = m.limits.or(joined.Meta)
		return m.configure(joined.TTL)
	})
	if err != nil {
		return err
	}
	m.Member = resumed
	for i, b := range batches {
		m.batches[resumption.InHand[i].Id] = b
		select {
		case m.room <- struct{}{}:
		default:
			m.excess++
		}
	}
	return nil
}

func toResumption(r *api.ConsumeRequest) (client.Resumption, error) {
	member, _ := splitMember(r.Resume.Member)
	name, ofGroup := strings.CutPrefix(member, r.Group+"#")
	resumption := client.Resumption{Group: r.Group, Streams: *r.Streams, Name: name, Generation: r.Generation, Term: r.Resume.Term}
	switch {
	case !ofGroup:
		return resumption, badRequest("resume names no member of this group: give the member of its last batch")
	case r.Resume.Term > maxTerm:
		return resumption, status.Error(codes.NotFound, "the member has been resumed too often: join anew")
	case len(r.Resume.InHand) > maxInHand:
		return resumption, status.Error(codes.NotFound, "the member has too many batches in hand to be resumed: join anew")
	}
	for _, encoded := range r.Resume.InHand {
		receipt, err := decodeReceipt(encoded)
		if err != nil {
			return resumption, err
		}
		resumption.InHand = append(resumption.InHand, receipt)
	}
	bytes := 0
	for _, done := range r.Resume.Acknowledged {
		bytes += len(done.Receipt)
		if bytes > maxReceiptBytes {
			return resumption, badRequest("resume has over 1 MiB of acknowledged receipts: leave out the oldest")
		}
		receipt, err := decodeReceipt(done.Receipt)
		if err != nil {
			return resumption, err
		}
		batch := client.DoneBatch{Receipt: receipt, Handled: int(done.Handled)}
		if f := done.Failure; f != nil && !f.Interrupted {
			batch.Failure = failureOf(f)
		}
		resumption.Done = append(resumption.Done, batch)
	}
	return resumption, nil
}

func decodeReceipt(encoded []byte) (*api.Receipt, error) {
	const longest = 2*api.MaxNameBytes + 10*(api.MaxBatchEvents+clientcore.MaxReceiptReplays)
	receipt := new(api.Receipt)
	if len(encoded) > longest || receipt.UnmarshalVT(encoded) != nil || len(receipt.Steps) == 0 {
		return nil, badRequest("resume has a receipt that is no batch's: give each as it came")
	}
	return receipt, nil
}
