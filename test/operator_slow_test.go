//go:build slow || race

package test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

// Two disks are lost while the third node is down, which has missed a revocation.
func TestARebuildWaitsForEveryAddressAndShowsTheTokensFirst(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	c.token("leaked", readsApp)
	survivor, certs := c.Node(0), "--certs="+c.Node(0).Certs()
	c.token("later", readsApp) // Its entry carries the commit of the first to the disks.
	check(t, survivor.Stop(deadline(t)))
	c.revoke("leaked")
	localcluster.Kill(c.Nodes()...)
	for _, n := range c.Nodes() {
		if n != survivor {
			check(t, os.RemoveAll(n.Dir))
		}
		check(t, n.Start())
	}
	eventually(t, "the epoch store is lost", func() bool {
		return strings.Contains(strings.Join(c.run("status", certs)[0].Problems, " "), "has no quorum")
	})
	if tokens := c.run("token", "list", "--unconfirmed", certs); !slices.ContainsFunc(tokens, func(l line) bool { return l.Name == "leaked" }) {
		t.Errorf("the tokens that a rebuild would keep are listed as %v", tokens)
	}

	const silent = "127.0.0.1:1"
	c.start("recover", lostFlag(c.Nodes()[1:]), certs, "--addr="+strings.Join(c.addrs, ",")+","+silent).fails(silent + " doesn't answer")
	c.run("recover", lostFlag(c.Nodes()[1:]), certs)
}
