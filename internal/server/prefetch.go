package server

import "github.com/harborline/tideline/internal/prefetch"

// This file asks for the memory that requests are about to need. It changes nothing. See package prefetch.

// inputsPerPrefetch is about as many misses as a processor can wait for at once.
const inputsPerPrefetch = 32

// prefetchRequests prepares for the clients' requests among the first few inputs.
func prefetchRequests(q *prefetch.Queue, inputs []input) {
	for i := range inputs[:min(len(inputs), inputsPerPrefetch)] {
		in := &inputs[i]
		in.append.Prefetch()
		likeLast := in.request == nil && i > 0 && in.session == inputs[i-1].session && in.append.Shard == inputs[i-1].append.Shard
		if in.session != nil && !likeLast {
			prefetch.Value(in.session)
			prefetch.Value(in.request)
			prefetch.Later(q, in, (*input).prefetchParts, 0)
		}
	}
	q.Run()
}

func (in *input) prefetchParts(q *prefetch.Queue, _ uint64) {
	if in.request != nil {
		prefetch.Value(in.request.Renew)
		prefetch.Value(in.request.Write)
	}
	if in.session.open != nil {
		prefetch.Value(in.session.open)
		prefetch.Later(q, in, (*input).prefetchShard, 0)
	}
}

func (in *input) prefetchShard(q *prefetch.Queue, _ uint64) {
	if in.request != nil {
		in.session.open.PrefetchRequest(q, in.request)
	} else {
		in.session.open.PrefetchAppend(q, in.append)
	}
}

// Prefetch implements prefetch.Target. It prepares for an answer.
func (s *session) Prefetch(q *prefetch.Queue) {
	prefetch.Visit(q, s, func(s *session, _ *prefetch.Queue, _ uint64) { s.PrefetchSend() }, 0)
}
