package sim

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Lease is a registration that its Client keeps renewing. Unless that client
// is ever Cut, the run fails if the lease expires.
type Lease struct {
	// Status is the last that the session reported.
	Status       clientcore.LeaseStatus
	Registration *Op

	client *Client
	lease  *clientcore.Lease
	// onChange, if set, is called after each new Status.
	onChange func()
}

// Keep starts to renew an acknowledged registration.
func (cl *Client) Keep(registration *Op) *Lease {
	l := &Lease{Registration: registration, client: cl}
	renewal := registration.Renewal()
	l.lease = cl.session.Keep(clientcore.LeaseConfig{
		Renew: renewal, TTL: time.Duration(registration.write.Register.TtlMs) * time.Millisecond, Sent: registration.Sent,
	}, func(status clientcore.LeaseStatus) {
		l.Status = status
		cl.cluster.checker.Promised(l.shard(), renewal, cl.clock.when(status.Renewed))
		if l.onChange != nil {
			l.onChange()
		}
	})
	cl.rearm()
	cl.leases = append(cl.leases, l)
	l.protect(!cl.troubled)
	return l
}

// Abandon stops renewing.
func (l *Lease) Abandon() {
	l.protect(false)
	l.lease.Stop()
	l.client.leases = slices.DeleteFunc(l.client.leases, func(other *Lease) bool { return other == l })
	l.client.rearm()
}

func (l *Lease) shard() record.ShardID { return record.ShardID(l.Registration.Shard) }

func (l *Lease) protect(on bool) {
	l.client.cluster.checker.Kept(l.shard(), l.Registration.Renewal().Incarnation, on)
}
