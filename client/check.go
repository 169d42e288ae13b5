package client

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/request"
)

// fixed returns the part of c that never changes.
func (c Cluster) fixed() request.Cluster {
	return request.Cluster{ID: c.ID, Shards: c.Shards, MaxEventBytes: c.MaxEventBytes}
}

func checkName(what, name string) error { return request.CheckName(what, name) }

func checkPrefix(prefix string) error { return request.CheckPrefix(prefix) }

func (c *Client) checkShard(shard uint32) error { return c.cluster.fixed().CheckShard(shard) }

// checkNodesTake fails for an append whose headers the nodes would drop.
func (c *Client) checkNodesTake(w *api.Write) error {
	if len(w.Headers) == 0 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.session.KnowsHeaders() {
		return invalid("the nodes run a release without headers: upgrade them first")
	}
	return nil
}
