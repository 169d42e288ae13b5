//go:build slow || race

package test

import (
	"errors"
	"fmt"
	"slices"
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
	var fillers []client.Ack
	fill := func() {
		for size := 60000; size > 0; {
			in := client.Instance{Service: "web", Name: fmt.Sprint(len(fillers)), TTL: time.Hour, Meta: map[string]string{"": strings.Repeat("x", size-1)}}
			ack, err := own.RegisterOnce(t.Context(), in, false)
			if errors.Is(err, client.ErrStateFull) {
				size /= 2
				continue
			}
			check(t, err)
			fillers = append(fillers, ack)
		}
	}
	free := func(i int) {
		check(t, errOf(own.Deregister(t.Context(), "web", fmt.Sprint(i), fillers[i].Incarnation())))
	}
	// On a busy machine, filling it all takes longer than a command may run.
	fill()
	free(0)
	service := c.start("register", "web", "a", "--endpoint", "here:0", "--ttl", "3s", "--", "sh", "-c", `echo '{"type": "started"}'; exec sleep 60`)
	service.next("registered")
	service.next("started")
	service.signal(syscall.SIGSTOP)
	eventually(t, "the lease expires", func() bool {
		list, err := own.Discover(t.Context(), "web", client.DiscoverOptions{IncludeUnheard: true})
		return err == nil && !slices.ContainsFunc(list.Instances, func(in client.Instance) bool { return in.Name == "a" })
	})
	fill()

	service.signal(syscall.SIGCONT)
	time.Sleep(2 * time.Second)
	free(1)
	service.next("registered")
	service.signal(syscall.SIGTERM).next("deregistered")
	service.finish(0)
}
