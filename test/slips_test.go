package test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

// writeScript keeps other tests from forking meanwhile. Their children would hold the file open, and it could not be run.
func writeScript(t *testing.T, text string) string {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	path := filepath.Join(t.TempDir(), "job")
	check(t, os.WriteFile(path, []byte(text), 0o700))
	return path
}

func TestAnOrdinarySlipIsNeverTakenForSuccess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run("append", "users/42/logins", "a")
	service := api.NewTidelineClient(dialGRPC(t, c.Nodes()[0]))

	t.Run("a prefix in place of a stream", func(t *testing.T) {
		c.in(t).start("delete", "users/42/").fails("--prefix users/42/")
		misspelt := c.in(t).start("delete", "users/42/login")
		if misspelt.finish(0); !strings.Contains(misspelt.stderr.String(), "had no events") {
			t.Errorf("it said only %q", &misspelt.stderr)
		}
	})
	t.Run("a pattern in place of a prefix", func(t *testing.T) {
		for _, prefix := range []string{"users/*", "\ufeffusers/"} {
			_, err := service.SetNamespace(deadline(t), &api.SetNamespaceRequest{Prefix: prefix})
			expectCode(t, err, codes.InvalidArgument)
		}
	})
	t.Run("a script that was saved on Windows", func(t *testing.T) {
		for text, cause := range map[string]string{"#!/bin/sh\r\ntrue\r\n": "CRLF", "\ufeff#!/bin/sh\ntrue\n": "byte order mark"} {
			script := writeScript(t, text)
			c.in(t).start("lock", "job", "--ttl", "5m", "--", script).fails(cause)
			c.in(t).start("consume", "mailer", "--streams", "users/", "--park-after", "1", "--", script).fails(cause)
		}
		if parked := c.in(t).run("group", "parked", "mailer"); len(parked) > 0 {
			t.Errorf("the events were blamed: %v", parked)
		}
	})
	t.Run("a value from a pipe, and then as a cursor", func(t *testing.T) {
		const value = "\xff\x00\r\n"
		c.in(t).start("kv", "put", "logo", "-").feed(value).finish(0)
		c.in(t).start("kv", "put", "logo", "-").finish(2)
		if got, err := c.ownClient().Get(deadline(t), "logo"); err != nil || string(got.Data) != value {
			t.Errorf("it is %q, with error %v", got.Data, err)
		}
		eventually(t, "it is refused as a cursor", func() bool {
			_, err := service.LoadCursor(deadline(t), &api.LoadCursorRequest{Name: "logo"})
			return err != nil && strings.Contains(err.Error(), "is not a cursor")
		})
	})
}
