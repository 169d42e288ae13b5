package load

import (
	"context"
	"fmt"

	"github.com/harborline/tideline/client"
)

// AwaitParts says that one part of a run has stopped writing, and returns once every part has said so.
// The parts share nothing but the cluster, so they meet in a stream of their own.
func AwaitParts(ctx context.Context, config Config, part Share) error {
	c, err := config.newClient()
	if err != nil {
		return err
	}
	defer c.Close()
	stream := config.Plan.Namespace + "finished-parts"
	if _, err := c.Append(ctx, stream, []byte("finished")); err != nil {
		return err
	}
	var page client.Page
	config.await(ctx, answerWait, func() bool {
		page, err = c.ReadLast(ctx, stream, part.Of, 0)
		return len(page.Events) == part.Of
	})
	if err == nil && len(page.Events) < part.Of {
		return fmt.Errorf("only %d of %d have finished", len(page.Events), part.Of)
	}
	return err
}
