package cli

import (
	"context"
	"reflect"
	"testing"

	"github.com/spf13/cobra"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/input/flags"
	"github.com/harborline/tideline/internal/request"
)

func TestACommandsTimeoutIsForEachRequest(t *testing.T) {
	perRequest := false
	cmd := clientCommand(&cobra.Command{Use: "any"}, func(_ context.Context, in invocation) error {
		perRequest = reflect.DeepEqual(in.client, client.OnBehalfOf(in.client, request.Origin{TimeoutPerRequest: true}))
		return nil
	})
	flags.Govern(cmd)
	cmd.SetArgs([]string{"--addr", "127.0.0.1:1"})
	if err := cmd.ExecuteContext(t.Context()); err != nil || !perRequest {
		t.Errorf("it bounds whole calls, or failed: %v", err)
	}
}
