package gateway

import (
	"context"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

const (
	// maxTerm keeps a batch's id within 64 bits.
	maxTerm = 1<<(64-termShift) - 1
	// maxReceiptBytes bounds the receipts of the acknowledged batches in one call, which take more memory once they are decoded.
	maxReceiptBytes = 1 << 20
)

var errCannotResume = status.Error(codes.Unavailable, "this node can't resume a member until it knows that the cluster is at version 4")

// resume takes a member over from the node that had its last call, with the batches that its caller has in hand.
func (m *member) resume(ctx context.Context, c *client.Client, r *api.ConsumeRequest, options client.ConsumeOptions) error {
	if len(r.Resume.InHand) > 2*cap(m.room) { // An Acknowledge whose answer was lost has made room for as many again.
		return badRequest("resume has more batches in hand than max_batches allows")
	}
	resumption, err := toResumption(r)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, longestTimeout)
	defer cancel()
	resumed, batches, err := client.ResumeMember(ctx, c, resumption, options)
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
	resumption := client.Resumption{Group: r.Group, Streams: *r.Streams, Name: name, Term: r.Resume.Term}
	switch {
	case !ofGroup:
		return resumption, badRequest("resume names no member of this group: give the member of its last batch")
	case r.Resume.Term > maxTerm:
		return resumption, status.Error(codes.NotFound, "the member has been resumed too often: join anew")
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
		resumption.Done = append(resumption.Done, client.DoneBatch{Receipt: receipt, Handled: int(done.Handled)})
	}
	return resumption, nil
}

func decodeReceipt(encoded []byte) (*api.Receipt, error) {
	const longest = 2*api.MaxNameBytes + 10*api.MaxBatchEvents
	receipt := new(api.Receipt)
	if len(encoded) > longest || receipt.UnmarshalVT(encoded) != nil || len(receipt.Steps) == 0 {
		return nil, badRequest("resume has a receipt that is no batch's: give each as it came")
	}
	return receipt, nil
}
