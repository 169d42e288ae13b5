package shardlog

import (
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

func TestOnlyACheckpointOfTheShardsOwnHistoryIsTakenBack(t *testing.T) {
	parent := &shardmap.Shard{Epochs: shardmap.Epochs{Segments: []shardmap.Segment{{Epoch: 3, Start: 5}}}}
	recovered := &shardmap.Shard{
		Epochs: shardmap.Epochs{Segments: []shardmap.Segment{{Epoch: 3, Start: 5}, {Epoch: 1001, Start: 1000}}},
		Unsure: record.Ranges{{From: 10, To: 12}}, Lost: record.Ranges{{From: 12, To: 1000}}, Fork: shardmap.Fork{Epoch: 1001, At: 1000},
	}
	raised := &shardmap.Shard{Epochs: recovered.Epochs, Lost: record.Ranges{{From: 10, To: 1000}}, Skipped: record.Ranges{{From: 10, To: 1000}}}
	for _, test := range []struct {
		name string
		c    checkpoint
		in   *shardmap.Shard
		want bool
	}{
		{"its own", checkpoint{Epoch: 3, Next: 20}, parent, true},
		{"from before the recovery", checkpoint{Epoch: 3, Next: 10}, recovered, true},
		{"from just after the recovery", checkpoint{Epoch: 1001, Next: 1000, ForkedIn: 1001}, recovered, true},
		{"from just after skipped offsets", checkpoint{Epoch: 1001, Next: 1000}, raised, true},
		{"from among skipped offsets", checkpoint{Epoch: 3, Next: 20}, raised, false},
		{"the parent's, beyond the fork", checkpoint{Epoch: 3, Next: 20}, recovered, false},
		{"an earlier recovery's", checkpoint{Epoch: 501, Next: 510, ForkedIn: 501}, recovered, false},
		{"a later recovery's", checkpoint{Epoch: 2001, Next: 2010, ForkedIn: 2001}, recovered, false},
		{"a mistaken recovery's", checkpoint{Epoch: 1001, Next: 1010, ForkedIn: 1001}, parent, false},
	} {
		if got := test.c.belongsTo(test.in); got != test.want {
			t.Errorf("%s: taken back is %v", test.name, got)
		}
	}
}
