package guard

import (
	"io"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

// listening reads a pipeline to its end, and tells what that was.
type listening struct {
	api.UnimplementedTidelineServer
	ends chan error
}

func (l listening) AppendPipeline(stream api.Tideline_AppendPipelineServer) error {
	for {
		if _, err := stream.Recv(); err != nil {
			l.ends <- err
			return nil
		}
	}
}

func TestAPipelineEndsCleanlyOnlyBetweenMessages(t *testing.T) {
	service := listening{ends: make(chan error)}
	c := callServiceRaw(t, service, New(true, Limits{}), false)
	message := []byte{0, 0, 0, 0, 2, 2 << 3, 1} // It has timeout_ms.
	for sent := range len(message) + 1 {
		c.begin(api.Tideline_AppendPipeline_FullMethodName, 0)
		c.WriteData(c.id, false, message)
		c.WriteData(c.id, true, message[:sent])
		err := <-service.ends
		if clean := sent == 0 || sent == len(message); clean && err != io.EOF || !clean && status.Code(err) != codes.Internal {
			t.Errorf("after %d bytes of the last message, it ended with %v", sent, err)
		}
	}
}
