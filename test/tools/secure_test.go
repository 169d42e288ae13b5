//go:build tools

package tools

import (
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// startSecure returns a cluster with TLS on, an admin's token, and one that reads orders.
func startSecure(t *testing.T, args ...string) (c cluster, admin, reader string) {
	t.Helper()
	local := clustertest.Start(t, localcluster.Config{Shards: 4, Secure: true, Args: args})
	admin, err := local.CreateToken(t.Context(), "admin", client.Rights{Admin: []string{""}})
	check(t, err)
	reader, err = local.CreateToken(t.Context(), "reader", client.Rights{Read: []string{"orders"}})
	check(t, err)
	trust, err := client.TrustFile(local.CA())
	check(t, err)
	own, err := client.New(client.Config{Addrs: local.Addrs(), Timeout: patience, TLS: trust, Token: admin})
	check(t, err)
	t.Cleanup(func() { own.Close() })
	return cluster{local, t, own, local.Addrs()[0]}, admin, reader
}

func TestCurlAndGrpcurlWithTokens(t *testing.T) {
	t.Parallel()
	grpcurlPath := strings.TrimSpace(run(t, "go", "tool", "-modfile=tools/go.mod", "-n", "grpcurl"))
	c, admin, reader := startSecure(t)
	const request = `{"stream": "orders", "events": ["aGk="]}`
	curl := func(token string) string {
		return attempt(t, "curl", "-sSi", "--cacert", c.CA(), "-H", "Authorization: Bearer "+token, "https://"+c.addr+"/v1/append", "-d", request)
	}
	grpcurl := func(token string) string {
		return attempt(t, grpcurlPath, "-cacert", c.CA(), "-H", "authorization: Bearer "+token, "-d", request, c.addr, "tideline.v1.Tideline/Append")
	}

	watch := start(t, "curl", "-sSN", "--cacert", c.CA(), "--oauth2-bearer", reader, "https://"+c.addr+"/v1/watch?stream=orders")
	await(t, watch.output, "PROGRESS")
	expect(t, curl(admin), "200 OK", "cursor")
	expect(t, curl(reader), "403 Forbidden", "lacks the write right")
	expect(t, curl(""), "401 Unauthorized")
	expect(t, attempt(t, "curl", "-sS", c.addr+"/healthz"), "https://")
	expect(t, grpcurl(admin), "cursor")
	expect(t, grpcurl(reader), "PermissionDenied")
	expect(t, grpcurl("wrong"), "Unauthenticated")

	await(t, watch.output, "aGk=")
	check(t, c.client.RevokeToken(t.Context(), "reader"))
	await(t, watch.output, "event: failure", "revoked")
}

func TestDigNeedsNoTokenAndSeesOnlyItsPrefixes(t *testing.T) {
	t.Parallel()
	c, _, _ := startSecure(t)
	c.register(client.Instance{Service: "payments/api", Name: "a", Endpoint: "192.0.2.1:8001"})
	c.register(client.Instance{Service: "secret", Name: "a", Endpoint: "192.0.2.9:1"})
	host := ownHost()
	run(t, clustertest.Binary(t), "certs", c.AuthorityDir(), host)
	start(t, clustertest.Binary(t), "serve", "--data", t.TempDir(), "--listen", net.JoinHostPort(host, "17400"), "--certs", filepath.Join(c.AuthorityDir(), host),
		"--join", strings.Join(c.Addrs(), ","), "--dns-listen", net.JoinHostPort(host, "15300"), "--dns-prefix", "payments/")
	dig := func(name string) func() string {
		return func() string { return attempt(t, "dig", "@"+host, "-p", "15300", name) }
	}
	await(t, dig("api.payments.tideline"), "192.0.2.1")
	await(t, dig("secret.tideline"), "NXDOMAIN")
}

func TestPageAsksForAToken(t *testing.T) {
	c, admin, reader := startSecure(t)
	page := openTab(t, "https://"+c.addr, chromedp.IgnoreCertErrors)
	signIn := func(token string) {
		check(t, chromedp.Do(page.ctx, chromedp.SendKeys("#sign-in input", token), chromedp.Click("#sign-in button")))
	}
	// Signing in reloads the page, during which there is nothing to ask.
	shown := func() string {
		text, _ := chromedp.Run(page.ctx, chromedp.Evaluate[string](`document.body.innerText`))
		return text
	}

	await(t, shown, "not signed in", "a token is needed")
	signIn(reader)
	await(t, shown, "not signed in", "lacks the admin right")
	signIn(admin)
	await(t, shown, "healthy", c.Addrs()[1])
	check(t, c.client.RevokeToken(t.Context(), "admin"))
	await(t, shown, "not signed in", "revoked")
}
