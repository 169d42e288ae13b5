package server

import "github.com/harborline/tideline/internal/prefetch"

// This file asks for the memory that appends are about to need. It changes nothing. See package prefetch.

// appendsPerPrefetch is about as many misses as a processor can wait for at once.
const appendsPerPrefetch = 32

// prefetchAppends prepares for the appends among the first few inputs.
func prefetchAppends(q *prefetch.Queue, inputs []input) {
	for i := range inputs[:min(len(inputs), appendsPerPrefetch)] {
		in := &inputs[i]
		in.append.Prefetch()
		likeLast := i > 0 && in.session == inputs[i-1].session && in.append.Shard == inputs[i-1].append.Shard
		if in.append.Encoded != nil && !likeLast {
			prefetch.Value(in.session)
			prefetch.Later(q, in, (*input).prefetchSession, 0)
		}
	}
	q.Run()
}

func (in *input) prefetchSession(q *prefetch.Queue, _ uint64) {
	if in.session.open != nil {
		prefetch.Value(in.session.open)
		prefetch.Later(q, in, func(in *input, q *prefetch.Queue, _ uint64) { in.session.open.PrefetchAppend(q, in.append) }, 0)
	}
}

// Prefetch implements prefetch.Target. It prepares for an answer.
func (s *session) Prefetch(q *prefetch.Queue) {
	prefetch.Visit(q, s, func(s *session, _ *prefetch.Queue, _ uint64) { s.PrefetchSend() }, 0)
}
