package api

// MaxParts bounds the shards of one subscription. A client with more at one node makes several.
const MaxParts = 1024

// SpansShards reports whether the filter picks names by prefix, which may be in any shard.
func (f *Filter) SpansShards() bool {
	kind := f.GetKind()
	return kind == Filter_PREFIX || kind == Filter_STREAMS || kind == Filter_STATE_PREFIX
}

// HasState reports whether a subscription with this filter begins with a snapshot.
func (f *Filter) HasState() bool {
	kind := f.GetKind()
	return kind == Filter_SERVICE || kind == Filter_PREFIX || kind == Filter_STATE || kind == Filter_STATE_PREFIX
}

// Shards returns how many shards the subscription follows.
func (s *Subscribe) Shards() int { return max(len(s.GetParts()), 1) }

// MarkFor returns the progress mark at next that r, which has advances, stands for in one of its parts.
func (r *Response) MarkFor(next uint64) *Response {
	return &Response{Next: next, StalenessUs: r.StalenessUs, ExpiryHeld: r.ExpiryHeld, ExpiryHeldReason: r.ExpiryHeldReason, History: r.History, Leap: r.Leap}
}

// CrowdedAt is how many subscriptions with one filter a writer takes before it answers CROWDED.
const CrowdedAt = 256
