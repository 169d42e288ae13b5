package test

import (
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestAGroupStartsFromNowBesideAnothersThatIsNamedLikeItsStreams(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	check(t, c.admin.CreateGroup(deadline(t), client.Group{Name: "orders/on-payment", Streams: "payments/"}, client.Start{}))
	billing := c.connect(c.token("billing", client.Rights{Read: []string{"orders/", "billing/"}, Write: []string{"billing/"}}))
	check(t, billing.CreateGroup(deadline(t), client.Group{Name: "billing/a", Streams: "orders/"}, client.StartNow()))
}
