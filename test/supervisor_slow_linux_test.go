//go:build slow || race

package test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

// The lease expires, and then the shard has no room for the instance, until it has.
func TestRegisterKeepsItsServiceRunningUntilItCanRegisterAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, leastState)
	own := c.ownClient()
	service := c.start("register", "web", "a", "--endpoint", "here:0", "--ttl", "3s", "--", "sh", "-c", `echo '{"type": "started"}'; exec sleep 60`)
	service.next("registered")
	service.next("started")
	service.signal(syscall.SIGSTOP)
	eventually(t, "the lease expires", func() bool { return len(c.run("discover", "web")[0].Instances) == 0 })
	var first client.Ack
	for i, size := 0, 60000; size > 0; i++ {
		in := client.Instance{Service: "web", Name: fmt.Sprint(i), TTL: time.Hour, Meta: map[string]string{"": strings.Repeat("x", size-1)}}
		ack, err := own.RegisterOnce(t.Context(), in, false)
		if errors.Is(err, client.ErrStateFull) {
			size /= 2
			continue
		}
		if check(t, err); i == 0 {
			first = ack
		}
	}

	service.signal(syscall.SIGCONT)
	time.Sleep(2 * time.Second)
	check(t, errOf(own.Deregister(t.Context(), "web", "0", first.Incarnation())))
	service.next("registered")
	service.signal(syscall.SIGTERM).next("deregistered")
	service.finish(0)
}
