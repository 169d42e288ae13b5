package shardlog

import (
	"testing"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

func TestAnEndThatRestsOnOneCopyLeaps(t *testing.T) {
	copied := restarted(2, span(10, 12))
	copied.DoubtedAt = 1 << 31
	isMember := func(n shardmap.NodeID) bool { return n != 1 }
	for _, test := range []struct {
		name     string
		replicas int
		replies  []Reply
		leaps    bool
	}{
		{"a copy and a lost disk", 2, []Reply{copied}, true},
		{"and a third that may have been behind", 3, []Reply{copied, running(3, 12)}, true},
		{"an original and a lost disk", 2, []Reply{restarted(2, span(10, 12))}, false},
		{"a copy beside the writer", 3, []Reply{running(1, 12), copied}, false},
	} {
		replicas := []shardmap.Replica{running(1, 12).From, running(2, 12).From, running(3, 12).From}
		segment := shardmap.Segment{Start: 10, Replicas: replicas[:test.replicas]}
		if leaps := mayEndTooEarly(segment, 0, test.replies, isMember); leaps != test.leaps {
			t.Errorf("%s: the shard leaps: %t", test.name, leaps)
		}
	}
}
