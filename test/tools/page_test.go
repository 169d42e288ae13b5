//go:build tools

package tools

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/harborline/tideline/client"
)

// A tab is a page open in Chromium.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T, url string, more ...chromedp.ExecAllocatorOption) tab {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 3*patience)
	t.Cleanup(cancel)
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath("chromium"), chromedp.NoSandbox, chromedp.Flag("no-proxy-server", true), chromedp.WSURLReadTimeout(patience))
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(options, more...)...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	check(t, chromedp.Do(ctx, chromedp.EmulateViewport(1400, 1000), chromedp.Navigate(url)))
	return tab{t, ctx}
}

// eval returns a function that gives an expression's value, as text.
func (b tab) eval(expression string) func() string {
	return func() string {
		text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		check(b.t, err)
		return text
	}
}

func (b tab) text(selector string) func() string {
	return b.eval(fmt.Sprintf("document.querySelector(%q).innerText", selector))
}

func TestPageFollowsAFailover(t *testing.T) {
	c := startCluster(t)
	const markup = "<b>not markup</b>"
	shard := c.append("orders", markup).Shard
	c.register(client.Instance{Service: "payments/api", Name: "a", Endpoint: "192.0.2.1:8001"})
	writer, err := c.Writer(t.Context(), shard)
	check(t, err)
	page := openTab(t, "http://"+c.Node((writer.Index+1)%3).Addr)

	await(t, page.text("#verdict"), "healthy")
	await(t, page.text("#nodes"), c.Addrs()...)
	await(t, page.text("#appends"), "/s")
	await(t, page.text("#services"), "payments/api", "192.0.2.1:8001")
	check(t, chromedp.Do(page.ctx, chromedp.SendKeys("#tail-form input", "orders"), chromedp.Click("#tail-form button")))
	await(t, page.text("#tail"), markup)
	check(t, chromedp.Do(page.ctx, chromedp.Click(fmt.Sprintf("#shards button:nth-child(%d)", shard+1))))
	await(t, page.text("#shard-title"), fmt.Sprintf("Shard %d", shard))

	writer.Kill()
	ack := c.append("orders", "after the failover")
	c.register(client.Instance{Service: "payments/ledger", Name: "no-endpoint"})
	await(t, page.text("#tail"), "after the failover")
	await(t, page.text("#services"), "payments/ledger", "no-endpoint")
	await(t, page.text("#problems"), writer.Addr)
	await(t, page.text("#shard"), fmt.Sprintf("Epoch %d", ack.Epoch))
}

func TestPageShowsTenants(t *testing.T) {
	c := startCluster(t)
	const stream = "app/<i>x</i>"
	check(t, c.client.SetNamespace(t.Context(), "app/", client.NamespaceOptions{Retention: client.Forever, Quota: new(uint64(1 << 30))}))
	check(t, c.client.CreateGroup(t.Context(), client.Group{Name: "billing", Streams: "app/"}, client.Start{}))
	page := openTab(t, "http://"+c.addr)
	await(t, func() string {
		c.append(stream, "x")
		return page.text("#hot")()
	}, stream)
	await(t, page.text("#namespaces"), "app/*", "for ever", "1.0 GiB, then refuse")
	await(t, page.text("#groups"), "billing")
}

// Epoch 0 is only where a new shard's map begins, and has no writer to show.
func TestPageShowsAFreshShardsFirstEpochOnly(t *testing.T) {
	page := openTab(t, "http://"+startCluster(t).addr)
	if text := await(t, page.text("#shard"), "Epoch 1"); strings.Contains(text, "undefined") || strings.Contains(text, "Epoch 0") {
		t.Errorf("the page shows:\n%s", text)
	}
}

// The browser's own EventSource reconnects by itself, and must miss and repeat nothing.
func TestEventSourceResumesAfterARestart(t *testing.T) {
	c := startCluster(t)
	page := openTab(t, "http://"+c.addr+"/healthz")
	start := c.append("orders", "0").Cursor()
	page.eval(fmt.Sprintf(`window.got = "", new EventSource("/v1/watch?stream=orders&after=%s").onmessage =
		message => got += atob(JSON.parse(message.data).data)`, start))()
	c.append("orders", "1")
	await(t, page.eval("got"), "1")

	c.Node(0).Kill()
	c.append("orders", "2")
	check(t, c.Node(0).Start())
	c.append("orders", "3")
	if got := await(t, page.eval("got"), "3"); got != "123" {
		t.Errorf("the browser got the events %q, want 123", got)
	}
}
