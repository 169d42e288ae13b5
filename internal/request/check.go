package request

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/api"
)

// This file has the checks that a call makes of its arguments, before anything is sent. Each fails with Invalid.

// A Cluster is what a request needs to know of its cluster. None of it ever changes.
type Cluster struct {
	ID            uint64
	Shards        int
	MaxEventBytes int
}

// ShardOf returns the shard of a name.
func (c Cluster) ShardOf(name string) uint32 { return api.ShardOf(name, c.Shards) }

// CheckName checks any name. what says which, such as "stream".
func CheckName(what, name string) error {
	if err := api.CheckName(what, name); err != nil {
		return Invalid("%v", err)
	}
	return nil
}

// CheckPrefix checks a prefix of names, which may be empty.
func CheckPrefix(prefix string) error {
	if prefix == "" {
		return nil
	}
	return CheckName("prefix", prefix)
}

// CheckInstanceName checks both names of an instance.
func CheckInstanceName(service, instance string) error {
	return cmp.Or(CheckName("service", service), CheckName("instance", instance))
}

// CheckShard checks a shard's number.
func (c Cluster) CheckShard(shard uint32) error {
	if uint64(shard) >= uint64(c.Shards) {
		return Invalid("shard %d: this cluster has shards 0 to %d", shard, c.Shards-1)
	}
	return nil
}

// CheckEvents checks an append's events, each of which is stored with headerBytes more.
func (c Cluster) CheckEvents(events [][]byte, headerBytes int) error {
	if len(events) == 0 || len(events) > api.MaxBatchEvents {
		return Invalid("a batch of %d events: send 1 to %d at a time", len(events), api.MaxBatchEvents)
	}
	total := 0
	for _, e := range events {
		if limit := c.MaxEventBytes; len(e) > limit {
			return Invalid("an event of %d bytes is over this cluster's limit of %d: split it, or store it elsewhere and append a reference", len(e), limit)
		}
		total += len(e) + headerBytes
	}
	if total > api.MaxBatchBytes {
		return Invalid("a batch of %d bytes is over the limit of %d: split it", total, api.MaxBatchBytes)
	}
	return nil
}

// CheckKey checks an idempotency key, which may be empty.
func CheckKey(key string) error {
	if len(key) > api.MaxKeyBytes {
		return Invalid("an idempotency key of %d bytes is over the limit of %d", len(key), api.MaxKeyBytes)
	}
	return nil
}

// CheckTTL checks a lease's TTL.
func CheckTTL(ttl time.Duration) error {
	if ttl < api.MinTTL || ttl > api.MaxTTL {
		return Invalid("a TTL of %v: use %v to %v", ttl, api.MinTTL, api.MaxTTL)
	}
	return nil
}
