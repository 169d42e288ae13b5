package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/server/certs"
)

func TestStatusNamesACertificateThatIsNearItsEnd(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	authority, err := certs.OpenAuthority(c.AuthorityDir())
	check(t, err)
	named := func() bool {
		return strings.Contains(fmt.Sprint(c.run("status", "--ca", c.CA(), "--token", c.root)[0].Problems), "certificate ends")
	}

	check(t, authority.Issue(c.Node(1).Certs(), loopback, 29*24*time.Hour))
	eventually(t, "status names the certificate", named)
	check(t, c.WaitServing(deadline(t)))
	check(t, authority.Issue(c.Node(1).Certs(), loopback, certs.NodeLife))
	eventually(t, "status has seen it renewed", func() bool { return !named() })
}
