package client

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// A timeSearch finds where a reader of one shard starts at a time. Times never go back within a shard,
// but some offsets have none: removed events, lost ones, and those that were stored without one.
type timeSearch struct {
	unixMs int64
	// scan reads a page of at most limit records, counting those that are removed.
	scan func(from, to uint64, limit uint32) clientcore.Result
}

const (
	// firstStride is how far from the end a search first looks. It comes from there since most times are
	// recent, and the oldest events may be in the archive or have no times.
	firstStride = 1 << 10
	// growth multiplies each stride, and the limit after each page that has no time in it.
	growth       = 8
	largestLimit = 1 << 20
)

// below returns the offset of the first event below end that is not too early, or may not have been if it is lost. If there is none, it returns end.
func (s timeSearch) below(end uint64) (uint64, error) {
	// All below low is too early, and nothing is wanted from high up to found.
	low, high, found := uint64(0), end, end
	for stride := uint64(firstStride); low < high; stride = min(stride, end/growth+1) * growth {
		middle := high - min(stride, (high-low+1)/2)
		earlyBelow, first, err := s.probe(middle, high)
		if err != nil {
			return 0, err
		}
		if first < high {
			found = first
		}
		if earlyBelow > middle {
			low = earlyBelow
		} else {
			high = middle
		}
	}
	return max(found, min(low, end)), nil
}

// probe reads a range as far as its first time. It returns an offset below which all is too early, if it finds
// one in the range. Otherwise it returns the first offset that may be wanted, which is to if none is.
func (s timeSearch) probe(from, to uint64) (earlyBelow, first uint64, err error) {
	first = to
	for next, limit := from, uint32(1); next < to; limit = min(limit*growth, largestLimit) {
		r := s.scan(next, to, limit)
		answer := r.Response
		switch {
		case answer.GetCode() == api.Code_TRIMMED:
			return max(answer.Horizon, next+1), to, nil
		case r.Err == nil:
		case !answer.GetLossAccepted():
			return 0, 0, r.Err
		case answer.Next <= answer.Horizon || answer.LostBeforeMs != 0 && answer.LostBeforeMs <= s.unixMs:
			return answer.Next, to, nil
		default: // The reader must run into the loss, unless a later event is too early as well.
			first = min(first, max(next, answer.Horizon))
		}
		for _, e := range answer.Entries {
			if e.IsBefore(s.unixMs) || e.Offset < answer.Horizon { // A stream begins after its deletion.
				return e.Offset + 1, to, nil
			} else if e.TimeMs != 0 {
				return 0, min(first, e.Offset), nil
			}
		}
		next = answer.Next
	}
	return 0, first, nil
}
