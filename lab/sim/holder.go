package sim

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A holder is a gRPC caller that keeps one lease by the rules of docs/grpc.md: it renews through
// one node's gateway, and takes a renewal that has failed, or waited a sixth of the TTL, to the next.
// The run fails if the lease expires.
type holder struct {
	gateways     []*Client
	registration *Op
	ttl          time.Duration
	// at is the index of the gateway in use.
	at int
}

// KeepThrough starts to renew an acknowledged registration, through these gateways.
func (c *Cluster) KeepThrough(gateways []*Client, registration *Op) {
	h := &holder{gateways: gateways, registration: registration, ttl: time.Duration(registration.write.Register.TtlMs) * time.Millisecond}
	c.checker.Kept(record.ShardID(registration.Shard), registration.Renewal().Incarnation, true)
	h.renew()
}

func (h *holder) renew() {
	gateway := h.gateways[h.at%len(h.gateways)]
	c := gateway.cluster
	gateway.Timeout = h.ttl / 6
	sent := c.Now()
	gateway.Renew(h.registration).Then = func(op *Op) {
		next := sent + h.ttl/3
		if op.Err != nil {
			h.at, next = h.at+1, sent+h.ttl/6
		}
		c.After(max(next-c.Now(), 0), h.renew)
	}
}
