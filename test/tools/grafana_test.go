//go:build tools

package tools

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

type dashboard struct {
	Templating struct {
		List []struct{ Type, Query string }
	}
	Panels []struct {
		Type, Title string
		Targets     []struct{ Expr, LegendFormat string }
	}
}

// A panel whose query is wrong is empty, or has no name for its lines, and Grafana doesn't complain.
func TestEachQueryOfTheDashboardHasData(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile(filepath.Join(root, "deploy/grafana.json"))
	check(t, err)
	var board dashboard
	check(t, json.Unmarshal(text, &board))

	c := startCluster(t)
	c.keepBusy()
	targets, err := json.Marshal(c.Addrs())
	check(t, err)
	get := startPrometheus(t, fmt.Sprintf("global: {scrape_interval: 1s}\nscrape_configs: [{job_name: tideline, static_configs: [{targets: %s}]}]", targets))
	variables := strings.NewReplacer("$job", "tideline", "$instance", ".*", "$__rate_interval", "1m")
	expectData := func(query string, labels ...string) {
		t.Log(query)
		finite := fmt.Sprintf("(%s) < Inf", variables.Replace(query)) // Nor is NaN below it.
		await(t, get("/api/v1/query?query="+url.QueryEscape(finite)), append(labels, `"value":`)...)
	}

	for _, variable := range board.Templating.List {
		if variable.Type == "query" {
			parts := regexp.MustCompile(`^label_values\((.*), (\w+)\)$`).FindStringSubmatch(variable.Query)
			expectData(parts[1], `"`+parts[2]+`":`)
		}
	}
	for _, panel := range board.Panels {
		if panel.Type != "row" && len(panel.Targets) == 0 {
			t.Errorf("the panel %q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			var labels []string
			for _, label := range regexp.MustCompile(`{{(\w+)}}`).FindAllStringSubmatch(target.LegendFormat, -1) {
				labels = append(labels, `"`+label[1]+`":`)
			}
			expectData(target.Expr, labels...)
		}
	}
}

// keepBusy appends, reads, watches and consumes until the test ends. A call that fails is only followed by the next.
func (c cluster) keepBusy() {
	ctx := c.t.Context()
	watch, err := c.client.WatchStream(ctx, "orders/1", client.WatchOptions{})
	check(c.t, err)
	var working sync.WaitGroup
	c.t.Cleanup(working.Wait)
	working.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, _ = c.client.Append(ctx, "orders/1", make([][]byte, 10)...)
			_, _ = c.client.ReadLast(ctx, "orders/1", 1, 0)
		}
	})
	working.Go(func() {
		for err := error(nil); err == nil; {
			_, err = watch.Next(ctx)
		}
	})
	working.Go(func() {
		_ = c.client.Consume(ctx, "invoicer", "orders/", client.ConsumeOptions{}, func(context.Context, client.Event) error { return nil })
	})
}
