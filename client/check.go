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

func (c *Client) checkEvents(events [][]byte, headerBytes int) error {
	return c.cluster.fixed().CheckEvents(events, headerBytes)
}

func checkKey(key string) error { return request.CheckKey(key) }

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
