package shardmap

import "github.com/harborline/tideline/internal/protocol/record"

// skipAfter returns how many offsets lie between a segment and the next.
func (m *Map) skipAfter(Segment) record.Offset { return 0 }
