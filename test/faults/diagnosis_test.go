//go:build linux

package faults_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/workload"
)

// These tests follow "Why is it slow?" in docs/monitoring.md.

// metric adds up a series over the nodes.
func (c *cluster) metric(series string) (sum float64) {
	for _, addr := range c.Cluster().Addrs() {
		answer, err := http.Get("http://" + addr + "/metrics")
		c.must(err)
		page, err := io.ReadAll(answer.Body)
		answer.Body.Close()
		c.must(err)
		for line := range strings.Lines(string(page)) {
			if text, ok := strings.CutPrefix(line, "tideline_"+series+" "); ok {
				value, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
				c.must(err)
				sum += value
			}
		}
	}
	return sum
}

func (c *cluster) logs() (all string) {
	for _, n := range c.Cluster().Nodes() {
		text, err := os.ReadFile(n.Log)
		c.must(err)
		all += string(text)
	}
	return all
}

func TestSlowDisksAreBlamedForSlowAppends(t *testing.T) {
	c := start(t, 3)
	for i := range 3 {
		_, err := c.Begin(c.ctx, workload.Event{Do: workload.SlowDisk, Node: workload.NodeAt(i), Delay: workload.Duration(100 * time.Millisecond)})
		c.must(err)
	}
	cl, line := c.client(), regexp.MustCompile(`msg="slow request" op=append name=orders/7 shard=\d took=\S+ stage=disk `)
	c.eventually("the log and the metrics to blame the disk", func() bool {
		_, _ = cl.Append(c.ctx, "orders/7", []byte("a private payload")) // One that fails is followed by another.
		return line.MatchString(c.logs()) && c.metric(`request_stage_seconds_sum{op="append",stage="disk"}`) >= 0.1
	})
	if strings.Contains(c.logs(), "private") {
		t.Error("a payload is in the log")
	}
}

func TestALossyLinkAndABackfillShowInTheMetrics(t *testing.T) {
	c := start(t, 3)
	cl := c.client()
	_, err := cl.Append(c.ctx, "old", make([]byte, 100<<10))
	c.must(err)
	_, err = cl.Read(c.ctx, "old", client.ReadOptions{})
	c.must(err)
	c.eventually("the read to be counted", func() bool {
		return c.metric(`bulk_bytes_total{kind="read"}`) >= 100<<10 && c.metric(`request_stage_seconds_count{op="read",stage="paced"}`) > 0
	})

	resent := `peer_resent_packets_total{peer="` + c.Cluster().Node(0).Addr + `"}`
	before := c.metric(resent)
	c.during(workload.Event{Do: workload.LosePackets, Node: workload.NodeAt(0), Share: 0.05}, func() {
		c.eventually("packets to be resent", func() bool { return c.metric(resent) > before+5 })
	})
}
