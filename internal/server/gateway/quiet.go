package gateway

import (
	"context"

	"google.golang.org/grpc/metadata"

	"github.com/harborline/tideline/api"
)

// quietHeader is the gRPC metadata of a pipeline that wants no pulse. See THE PULSE in tideline.proto.
const quietHeader = "tideline-quiet"

// quietly returns a send that leaves out the messages that say nothing new, if the call has asked for that.
// A caller that reads more slowly than the pulse comes would otherwise never get to its outcomes.
func quietly(ctx context.Context, send func(*api.Outcomes) error) func(*api.Outcomes) error {
	if len(metadata.ValueFromIncomingContext(ctx, quietHeader)) == 0 {
		return send
	}
	var cutOff, stillServes bool
	return func(m *api.Outcomes) error {
		if len(m.Outcomes) == 0 && m.Mark == nil && m.Node == "" && m.Callers == 0 && m.CutOff == cutOff && m.StillServes == stillServes {
			return nil
		}
		cutOff = m.CutOff
		stillServes = m.StillServes
		return send(m)
	}
}
