package cli

import (
	"context"
	"testing"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/input/flags"
)

func TestACommandsTimeoutIsForEachRequest(t *testing.T) {
	perRequest := false
	cmd := clientCommand(&cobra.Command{Use: "any"}, func(ctx context.Context, _ invocation) error {
		perRequest = clientcore.HasTimeoutPerRequest(ctx)
		return nil
	})
	flags.Govern(cmd)
	cmd.SetArgs([]string{"--addr", "127.0.0.1:1"})
	if err := cmd.ExecuteContext(t.Context()); err != nil || !perRequest {
		t.Errorf("it bounds whole calls, or failed: %v", err)
	}
}
