package guard

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// AppendPipeline answers each message with an empty one.
func (generous) AppendPipeline(stream api.Tideline_AppendPipelineServer) error {
	for {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		if err := stream.Send(new(api.Outcomes)); err != nil {
			return err
		}
	}
}

const child, grandchild, sibling = "000001-00000000000000ff", "000002-0000000000000007", "000001-0000000000000003"

var (
	childMap      = &shardmap.Map{Histories: []shardmap.History{{ID: 0xff}}}
	grandchildMap = &shardmap.Map{Histories: []shardmap.History{{ID: 0xff}, {ID: 7}}}
)

func serveHistories(t *testing.T) (api.TidelineClient, *atomic.Pointer[shardmap.Map]) {
	g, current := New(true, Limits{}), new(atomic.Pointer[shardmap.Map])
	g.Map = current.Load
	return api.NewTidelineClient(serve(t, g)()), current
}

// firstAnswer returns the header of a stream that has had one answer.
func firstAnswer[Answer any](stream grpc.ServerStreamingClient[Answer]) (metadata.MD, error) {
	if _, err := stream.Recv(); err != nil {
		return nil, err
	}
	return stream.Header()
}

func TestACallIsServedOnlyInItsHistoryOrALaterOne(t *testing.T) {
	node, current := serveHistories(t)
	kinds := map[string]func(context.Context) (metadata.MD, error){
		"unary": func(ctx context.Context) (header metadata.MD, err error) {
			_, err = node.Read(ctx, new(api.ReadRequest), grpc.Header(&header))
			return header, err
		},
		"stream": func(ctx context.Context) (metadata.MD, error) {
			stream, err := node.Watch(ctx, new(api.WatchRequest))
			if err != nil {
				return nil, err
			}
			return firstAnswer(stream)
		},
		"pipeline": func(ctx context.Context) (metadata.MD, error) {
			stream, err := node.AppendPipeline(ctx)
			if err != nil {
				return nil, err
			}
			stream.Send(new(api.AppendManyRequest)) // If the server has hung up, Recv says so.
			return firstAnswer(stream)
		},
	}
	for _, c := range []struct {
		name       string
		node       *shardmap.Map
		sent, told string
		code       codes.Code
	}{
		{"no recovery", new(shardmap.Map), "", "", codes.OK},
		{"a new caller", childMap, "", child, codes.OK},
		{"the same", childMap, child, "", codes.OK},
		{"the same in capitals", childMap, strings.ToUpper(child), "", codes.OK},
		{"a later node", grandchildMap, child, grandchild, codes.OK},
		{"a first history", new(shardmap.Map), child, "", codes.Unavailable},
		{"an earlier node", childMap, grandchild, "", codes.Unavailable},
		{"a sibling", childMap, sibling, "", codes.Unavailable},
		{"a node without a map", nil, child, "", codes.Unavailable},
		{"nonsense", childMap, "latest", "", codes.InvalidArgument},
		{"a name that is cut short", childMap, child[:20], "", codes.InvalidArgument},
		{"two names", grandchildMap, child + "," + grandchild, "", codes.InvalidArgument},
	} {
		current.Store(c.node)
		for kind, call := range kinds {
			ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), api.HistoryHeader, c.sent))
			header, err := call(ctx)
			cancel()
			if told := strings.Join(header[api.HistoryHeader], ","); status.Code(err) != c.code || told != c.told {
				t.Errorf("%s, %s: got %q and %v, want %q and %v", c.name, kind, told, err, c.told, c.code)
			}
		}
	}
}

func TestAPipelineGivesNoOutcomeInAnotherHistoryThanItsHeaderNames(t *testing.T) {
	node, current := serveHistories(t)
	stream, err := node.AppendPipeline(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []codes.Code{codes.OK, codes.OK, codes.Unavailable} {
		current.Store([]*shardmap.Map{childMap, childMap, grandchildMap}[i])
		stream.Send(new(api.AppendManyRequest))
		if _, err := stream.Recv(); status.Code(err) != want {
			t.Fatalf("message %d got %v, want %v", i, err, want)
		}
	}
}
