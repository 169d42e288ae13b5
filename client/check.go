package client

import (
	"cmp"

	"github.com/harborline/tideline/api"
)

// This file has the checks that a call makes of its arguments, before anything is sent.

func checkName(what, name string) error {
	if err := api.CheckName(what, name); err != nil {
		return invalid("%v", err)
	}
	return nil
}

func checkPrefix(prefix string) error {
	if prefix == "" {
		return nil
	}
	return checkName("prefix", prefix)
}

func checkInstanceName(service, instance string) error {
	return cmp.Or(checkName("service", service), checkName("instance", instance))
}

func (c *Client) checkShard(shard uint32) error {
	if uint64(shard) >= uint64(c.cluster.Shards) {
		return invalid("shard %d: this cluster has shards 0 to %d", shard, c.cluster.Shards-1)
	}
	return nil
}

func (c *Client) checkEvents(events [][]byte, headerBytes int) error {
	if len(events) == 0 || len(events) > api.MaxBatchEvents {
		return invalid("a batch of %d events: send 1 to %d at a time", len(events), api.MaxBatchEvents)
	}
	total := 0
	for _, e := range events {
		if limit := c.cluster.MaxEventBytes; len(e) > limit {
			return invalid("an event of %d bytes is over this cluster's limit of %d: split it, or store it elsewhere and append a reference", len(e), limit)
		}
		total += len(e) + headerBytes
	}
	if total > api.MaxBatchBytes {
		return invalid("a batch of %d bytes is over the limit of %d: split it", total, api.MaxBatchBytes)
	}
	return nil
}

func (c *Client) checkHeaders(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	if err := api.CheckHeaders(encoded); err != nil {
		return invalid("%v", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.session.KnowsHeaders() {
		return invalid("the nodes run a release without headers: upgrade them first")
	}
	return nil
}

func checkKey(key string) error {
	if len(key) > api.MaxKeyBytes {
		return invalid("an idempotency key of %d bytes is over the limit of %d", len(key), api.MaxKeyBytes)
	}
	return nil
}
