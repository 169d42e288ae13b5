//go:build tools

package tools

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestPromtool(t *testing.T) {
	t.Parallel()
	run(t, "promtool", "check", "rules", "deploy/alerts.yaml")
	run(t, "promtool", "test", "rules", "deploy/alerts_test.yaml")

	// Some series exist only for a group, at a node that writes a shard.
	c := startCluster(t)
	check(t, c.client.CreateGroup(t.Context(), client.Group{Name: "invoicer", Streams: "orders/"}, client.Start{}))
	var metrics string
	await(t, func() string {
		writer, err := c.Writer(t.Context(), 0)
		check(t, err)
		metrics = run(t, "curl", "-sSf", writer.Addr+"/metrics")
		return metrics
	}, `group="invoicer"`)
	lint := command(t, "promtool", "check", "metrics")
	lint.Stdin = strings.NewReader(metrics)
	if output, err := lint.CombinedOutput(); err != nil {
		t.Errorf("promtool check metrics: %v\n%s", err, output)
	}

	// An alert on a metric that doesn't exist would be silent for ever.
	rules, err := os.ReadFile(filepath.Join(root, "deploy/alerts.yaml"))
	check(t, err)
	for _, name := range regexp.MustCompile(`tideline_\w+`).FindAllString(string(rules), -1) {
		if !regexp.MustCompile(`(?m)^` + name + `[ {]`).MatchString(metrics) {
			t.Errorf("the alerts use %s, which a node doesn't serve", name)
		}
	}
}

const prometheusConfig = `
global: {scrape_interval: 1s}
scrape_configs:
  - job_name: found
    http_sd_configs: [{url: "http://%s/v1/prometheus?prefix=infra/", refresh_interval: 1s}]
    relabel_configs: [{source_labels: [__meta_tideline_meta_rack], target_label: rack}]
`

// The service that Prometheus finds and scrapes is one of the nodes themselves.
func TestPrometheusScrapesARegisteredService(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.register(client.Instance{Service: "infra/log", Name: "0", Endpoint: c.addr, Meta: map[string]string{"rack": "r7"}})
	get := startPrometheus(t, fmt.Sprintf(prometheusConfig, c.addr))
	await(t, get("/api/v1/query?query=tideline_shards"), `"rack":"r7"`, `,"4"]`)

	// Without a quorum, discovery fails, and Prometheus keeps the target that it has.
	localcluster.Kill(c.Node(1), c.Node(2))
	await(t, func() string { return attempt(t, "curl", "-sSi", c.addr+"/v1/prometheus?prefix=infra/") }, "HTTP/1.1 50")
	await(t, get("/api/v1/query?query=tideline_members_unreachable"), `,"2"]`)
	expect(t, get("/api/v1/targets")(), `"rack":"r7"`)
}

// startPrometheus returns a way to ask its API.
func startPrometheus(t *testing.T, config string) (get func(path string) func() string) {
	dir, listen := t.TempDir(), net.JoinHostPort(ownHost(), "19090")
	file := filepath.Join(dir, "prometheus.yaml")
	check(t, os.WriteFile(file, []byte(config), 0o600))
	start(t, "prometheus", "--config.file", file, "--storage.tsdb.path", filepath.Join(dir, "data"), "--web.listen-address", listen)
	return func(path string) func() string {
		return func() string { return attempt(t, "curl", "-sS", listen+path) }
	}
}

func TestTheManualsRecipeForPrometheusWithTokens(t *testing.T) {
	t.Parallel()
	c, _, _ := startSecure(t)
	dir, target := t.TempDir(), ownHost()+":8001"
	c.register(client.Instance{Service: "payments/api", Name: "a", Endpoint: target})
	for name, rights := range map[string]client.Rights{"monitor.token": {Monitor: true}, "reader.token": {Read: []string{"payments/"}}} {
		token, err := c.client.CreateToken(t.Context(), name, rights)
		check(t, err)
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(token+"\n"), 0o600))
	}
	manual, err := os.ReadFile(filepath.Join(root, "docs/security.md"))
	check(t, err)
	recipe := regexp.MustCompile("scrape_configs:[^`]*").FindString(string(manual))
	recipe = strings.NewReplacer("node1.example:7400", c.addr, "/etc/tideline/ca.crt", c.CA(), "/etc/tideline", dir).Replace(recipe)

	get := startPrometheus(t, "global: {scrape_interval: 1s}\n"+recipe)
	await(t, get("/api/v1/query?query=tideline_shards"), `,"4"]`)
	await(t, get("/api/v1/targets"), target)
}
