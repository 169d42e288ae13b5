package client_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

func TestTheLongestTimeoutDoesNotEndAtOnce(t *testing.T) {
	_, c := connect(t, client.Config{Timeout: math.MaxInt64})
	distant, cancel := context.WithDeadline(t.Context(), time.Now().AddDate(1000, 0, 0))
	defer cancel()
	for _, ctx := range []context.Context{t.Context(), distant} {
		must(c.Append(ctx, "patience", []byte("event")))
		must(c.Status(ctx))
	}
}
